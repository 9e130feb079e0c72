# Bug 722: requests end `unconfirmed` while every builder's key changes (open)

**Found by** the outside check, on real processes, in `the-only-builder-is-replaced` and `a-new-key-loses-its-disk`. [An independent test of the seats' fixes](../reviews/review-of-seats.md) traced it. `every-builder-is-replaced` has it too.

**How it shows.** For 3 to 4 s, with blocks of 2 s, no request for `replicated` succeeds. The builders' restart takes only 0.3 to 1.4 s of that, and promise 23 excuses no more. Every item was included.

**Cause.** No key's voucher counts in two spans.

| span | why |
| --- | --- |
| from the block that grants the change until the old builder stops, a block later | The old key still votes, but relays know that it has lost its seat. |
| from the new builder's start until relays hear that the change is witnessed, about 2 s | A reorg could undo its seat. This came with the fix of [bug 601](bug-601-accepted-at-an-undone-seat.md), and is why the counts rose. |

**Why it stays.** To count the new key sooner is bug 601. The old key may be a stolen one, and nobody is left to whom it could hand an item on. `unconfirmed` is then the true answer. In both spans every key that can sign is one of those two, so no rule at a relay can do better. Nor can the request wait, since it has 2 s. No fix was built.

**The mark.** The judge names such a miss only from the request's submission until 3 s after the next builders are ready. Those three scripts may have 25 in all, and 12 outside repair. How many there are depends on what is in flight.
