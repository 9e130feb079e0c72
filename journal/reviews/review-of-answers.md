# A review of the fixes for lost data and wrong answers

A reviewer who wrote none of the code tried to break the fixes for upgrades, finality and answers. The review is a model's, and took about twenty minutes on a very busy machine, so it judges no deadline.
Replicas, vouchers and acknowledgements are not in it.

## What broke

| what | how it was found | outcome |
| --- | --- | --- |
| Two batches were final at one height, within the fault model | Asking what "sealed after its start" means by a slow clock | Fixed in part: [bug 280](../bugs/bug-280-a-slow-clock-ends-a-wiped-relays-doubt.md) |
| A builder said `covered` of an item that it had called final | Since a false time no longer closes expiries, the item can be sent again at its true time. The search for a pending item stopped at the first older date, above the item's batch. | Fixed: the ledger is asked first. `TestABuilderStillFindsAnItemOfAFalseDateThatIsSentAgain` |

Both were shown on real nodes in virtual time, and both tests fail without their fixes.

## Verdicts

For each row, a line of the fix was taken out, and one of its authors' tests then failed. Runs are of real processes unless they say otherwise.

| case | what was run | verdict |
| --- | --- | --- |
| Upgrading | Folders of 2efa78f: no node ran, and no file changed. Folders of dc2b026: plain, with no chain, two shards, pruned batches, a changed roster, or a dead relay. Final stories and batches were kept, and a builder that was then wiped got them back. Old nodes beside new ones logged the versions, and were ready 2 s after their own upgrade. | holds |
| A gateway's own JSON | The first reproduction. Six more answers, among them a 200, a 422 and an unknown code, to `submit` and the Python wallet. The page's own tests. | holds |
| 404s and empty lists | After 893 s, the paid item's expiry was outside what the answers ruled out. Behind a balancer no look-up was 404, at once or after 820 s. | holds |
| Nodes that may have forgotten | `forks --relays`, seeds 880101 to 880116: 43 episodes, 145 disks, no fork and no lost batch. Nine seeds replaced a batch that was not final, which is bug 94. A launch of 16 relays in two shards and 4 builders took 5 s. | broken by a slow clock |
| Heads that link to the tip | Read. The wipes above exercise it, and nothing was aimed at it. | nothing found |
| Pieces before `final` | Read. | nothing found |
| `included` only when final | `conformance/run two-builders-rolled-back`: no promise broken. | holds |
| What is not known is a 503 | The three tests that first showed it, in virtual time. | holds |
| Wiping builders in turn | Relays' pieces deleted, 600 batches, two networks. Each of the five times that `/syncz` passed, the builder had all 600. Two more wipes outlasted the script's 100 s, with `/syncz` failing, and the run was stopped. | holds, for part of a round |
| A new node hears two histories | Read. | nothing found |
| The end of a false time | Read for a second inclusion, or one after `expired`, through nested runs too: none found. One run in virtual time. | one wrong answer, fixed |

## Wrong guesses

- A relay that stops says `not_ready`, which is conclusive, to a submission that may be in its log. But the API closes before the loop does.
- A wiped builder served other bytes for some heights. Only the commits differed, as they may: the bare batches were the same.

## Not tried

- A gateway that sends one request to two relays can pass on the second's conclusive refusal, though the first took the item.
- New pieces wait for one pass of a rebuilding at most. A pass that fails while a relay's store is full might cost the oldest batch.
