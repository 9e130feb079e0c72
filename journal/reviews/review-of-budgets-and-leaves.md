# Review: the budget for turns, lost folds, distant expiries and held leaves

An independent test, by a model, of the fixes of bugs 92, 977, 87 and 1131 at 37aad5be. The control is 5d0383a8. Each figure is one run on a busy machine, on real processes unless it says otherwise.

## What broke

- [Bug 1240](../bugs/bug-1240-a-leave-costs-every-turn.md), fixed: one builder that lacks a batch, with a minority down, cost every other proposer its turn while a leave waited. In virtual time.
- [Bug 1241](../bugs/bug-1241-a-slow-check-is-thrown-away.md), fixed: slow provers at 40 builders made a block take 225 s, for 117 with no budget. In virtual time.
- [Bug 1242](../bugs/bug-1242-slow-rounds-spend-the-budget.md), fixed later: slow proposals or fetches at 40 builders did worse than with no budget. In virtual time.
- A leave took the only good copy of a batch whose other copies had [a flipped bit](../bugs/bug-733-syncz-misses-a-flipped-bit.md). The guide now asks for a fresh read.
- `TestNoMinoritysTurnsOutlastADefaultLife` took 16 GB, and the kernel killed one of its runs when the machine ran out. It now takes 6 GB. Its three finished runs agree to the millisecond; ten were not run.
- No test failed if the node never told its engine that a quorum is near. One now does.

## What held

**Turns,** with 13 builders, which leave the budget ample slack.

| | control | now |
| --- | --- | --- |
| the next four proposers are paused; killed: time between blocks that are due 4 s apart | 14.9; 13.4 s | 13.4; 13.4 s |
| four hostile builders in a row equivocate: most items pending, of which none expired | 93 | 38 |
| every builder's outside prover takes 4 s for a fold: the longest gap | 62 s | 55 s |
| it takes 5 s for a check | 22 s | 25 s |
| every builder runs for 30 ms in each half second | 16 s | 10 s |
| every builder's syncs take 2 s longer, for 50 s: items of 60 s that expired | 0 | 0 |
| all that builders send takes 400 ms longer, for 50 s: likewise | 0 | 0 |
| every builder's line has 3 Mbit/s, for 50 s: likewise | 0 | 0 |

A builder that is killed or paused soon loses its connection, and such a turn was excused before. So the first row shows no gain. With slow syncs or thin lines, both binaries miss the audit's bounds.

**Lost folds.** A proxy before a real outside prover lost valid folds for 85 s, and answered invalid ones. A relay had its next proof 17 s after the fault, for 66 s in the control.
With the fault at the only builder, a block was final after 37 s, for 88 s, and 26 items of 211 expired, for 113 of 297. The profiles `laptop` and `core`, with ticks of 1.5 and 3 s, got no copy while nothing was lost.
After a fault of 70 s they had a proof in 23 and 58 s. The changelog said 30 s for any tick, and is corrected.

**Distant expiries.** No valid item got a 422 after pauses of 5 and 20 s, nor among 2,150 under clocks up to 60 s slow, cuts and restarts. The control passed that scenario too, so only the tests in virtual time show the fix.
An item with an hour to live got its 422 within 0.8 s, with a chain or none, in shards, and with one builder of four dead. With ticks of 3 s it took up to 4.5 s. The command, which uses the Go wallet, and the Python wallet both said why.
While 400 connections sent such items, all honest items were accepted as quickly as before. Past 256 waiting requests, which share their places with those for stories, the rest get `not_ready`.
In a halt the answer is `not_ready` after 1.7 s. Wallets then try until their timeout, and the command can end by saying that the item's fate is unknown.

**A queued leave.** The three builders that stay lost a batch while the leaver was paused in the exit queue. The leave waited past the queue, and passed once two of them had the batch. The third still lacked it 17 s later, when the run ended.

Each fix's tests fail with the fix undone. But for the test above, the new ones passed ten times in a row.

## The changed tests

| test | verdict |
| --- | --- |
| `TestALostFoldDoesNotOutlastAFaultThatProbesPass` | A looser number, with cause, and stricter as a whole. The 10 s were an expected failure at one length of the fault. The 32.5 s hold at 129 lengths, and follow from the rule. |
| The four relay tests that repeat a submission | As strict on the code and on leaving no trace. They repeat only on `not_ready`, for as long as a node does. `TestAnItemThatExpiresTooLateIsRejectedAtTheFirstTry` holds the client's side. Those that also try other bad input would no longer notice if it got `not_ready` at first. |
| `seats-picked-for-one-height` | Stricter: only its mark went. |
| `TestARunIsSettledOnceEveryFateIsKnown` | As strict. A run now lasts until its wallets have heard, or 10 s more, and the old case stays for wallets that have. |

## Only read

**The guard against floods of dials** ignored a flood of 3,700 dials. But so did the control, since multipath TCP was switched off on this machine. So the run says nothing of that fix.

**The lab's new measures** loosen no check. An item that is refused, or whose wallet never hears, counts as infinite, and one copy of the votes is counted as bare signatures, which errs against the product. Three things can flatter:

- The probe for a standstill runs in the process that makes the load, on the nodes' machine. A standstill that the nodes cause turns a late run into a void one, whenever in the run it comes. A void run is no pass.
- A wallet's `final` is timed even if the record has no batch with its item, and that alone is no violation.
- With no sample of consensus, its two aims are met at 0.
