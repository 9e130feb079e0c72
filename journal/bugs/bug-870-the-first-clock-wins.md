# Bug 870: a wrong clock became the network's if it started first (fixed)

**Found by** an independent test of the core, on real processes.

**How it showed.** All nodes were down. Two builders of four came back first, 100 s fast, or one builder and one relay. Every other node took their time. Batches were misdated, valid items got 422, and `replicated` items ended as `never`.

**Cause.** Two nodes with one error confirm each other, and are then sure. A starting builder learnt from whoever was sure, and then counted as one more who agreed.

**The first fix** had a builder count wall clocks, and keep its own if most were with it. Wrong clocks that were the most of those up still misled the rest. That rule stays for networks with no chain, and for guesses.

**Invariant.** With a chain, only a quorum of the other builders overrules a builder's clock (`fromAQuorum`). So the first quorum to share a time is made of builders that each read it from a clock of their own, and the fault model makes that time right.

- A quorum now also overrules a clock that other wrong clocks had confirmed first, unless a quorum has agreed with it. Such a builder used to stay `disputed`.
- A far builder still guesses a time from fewer, so as to [pass on its replicas](bug-772-a-far-node-with-a-wrong-clock-keeps-its-items.md). But no fewer confirm that guess, and the others don't count it as agreement.

**Tried, and not kept.** A builder also took a time that steady clocks had carried from a quorum: those of a third of the builders, of over a tenth of the relays, or its own machine's uptime.
That spared most of the halts below. But a suspended machine's steady clock stands still too, and in virtual time two such builders and their relays still misled a third.

**Cost.** A builder that starts with a wrong clock is as good as down until a quorum of the others is up, or its clock is set. Among three builders or fewer the others are never a quorum. That widens [bug 898](bug-898-wrong-clocks-halt-the-chain.md), whose page shows that no rule avoids both bugs.

**Tests,** in virtual time. `TestAWrongClockDoesNotSpreadForHavingStartedFirst`, `TestNoBuilderTakesATimeThatNoQuorumHasHad` (1, 2, 3, 4 and 7 builders, fast and slow, and then mended), `TestAGuessMakesNoQuorumOnceItsBuilderComesNear` and `TestAQuorumOverrulesAClockThatWasConfirmedFirst` each failed before.

**On real processes** with settable clocks, four relays and two builders restarted 100 s fast, and then a third builder started with a right clock. The old code misdated ten batches, and gave a valid item 422. The new made no batch, said 503, and went on once the clocks were mended (one run each).

The outside check's `clocks` and `one-clock-wrong` passed on three cores. A first run of the second, beside other work, had a builder that was short of time. Three others fail there with or without this fix, and nobody has traced them:

| scenario | what fails | before; after |
| --- | --- | --- |
| `all-wake-ahead` | A builder is `disputed` for a moment as the clocks are mended. In one more run after the fix, 47 items were told as replicated late, where the cap is 40. | 3 of 7; 3 of 4 |
| `all-suspended` | Two seals have the old time, before the scenario has stepped the clocks. | 1 of 1; 1 of 1 |
| `builders-disks` | Stories and fates stay open, and too many answers are `unconfirmed`. The checker stalled for seconds. | 1 of 1; 1 of 1 |

## Mended clocks still made a quorum

**Found by** [an independent test](../reviews/review-of-first-clocks-turns-and-restores.md) of that fix, on real processes.

**How it showed.** Two builders of four started 100 s fast, and their clocks were mended. A third then started 100 s fast. Batches were 98 s ahead and valid items got 422, in 4 runs of 4, though no more than two wall clocks were ever wrong at once.

**Cause.** The two had confirmed each other, and it took a quorum to leave a confirmed time (`followsWallClock`), even one that no quorum had had.

**Fix.** Until a quorum has agreed with a time that a builder read from its own wall clock, the builder gives that time up as soon as the wall clock leaves it (`Clock.Retract`). It does not trust the new time until peers confirm that.

**Cost.** If a right clock jumps before any quorum has agreed with it, its builder no longer goes on by the steady clock. It is like one that started with the wrong clock, which widens bug 898 a little.

**Tests,** in virtual time. `TestMendedClocksMakeNoQuorumForTheTimeThatTheyLeft` failed before. `TestABuilderDoesNotActOnAJumpThatCameBeforeAnyQuorum` fails if the new time is trusted at once.
On real processes (one run), the first case then had no misdated batch and no 422. The third builder was `disputed`, and the chain stood until its clock was mended. This fix has had no independent test.
