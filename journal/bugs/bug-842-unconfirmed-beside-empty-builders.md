# Bug 842: a restarted relay says `unconfirmed` while every builder is empty (open)

**Found by** the outside check, on real processes. Four scripts had more such answers than bug 240's share explains.

| script, with seed 189593 | `unconfirmed` | of | the chain stood for |
| --- | --- | --- | --- |
| `only-tags-are-left` | 79 | 644 | 6.5 s |
| `every-copy-of-a-batch-is-lost` | 72 | 675 | 6 s |
| `wiped-witness-first` | 44 | 146 | 23 s |
| `stale-relay-first` | 75 | 437 | 25.5 s |

**How it shows.** Every builder is wiped, and the relays restart. All of those requests were sent between the restart and the first new final batch. Two builders of four had covered each item well before its answer, and each was included.

**Cause.** A relay that has just started must hear from over a third of the builders that no earlier batch has a new item. A builder that lacks its batches can't say so, even [tentatively](bug-575-a-restarted-relay-needs-a-quorum.md).
That is inferred from the rule and the times. After the fix of bug 575, the first script still had 62.

**Why it stays.** Not to wait would widen bug 19, which is a wrong answer. No fix was tried.

**The mark.** The judge names such a miss only while the relay and every builder have restarted since the last final batch, and every builder's disk was empty.
