# Bug 700: a busy relay needs a quorum of the builders to say `replicated` (open)

**Found by** the simulated scenarios, as the cost of the fix for [bug 520](bug-520-large-orphans-are-late.md).

**How it shows.** A relay reaches over a third of the builders, but no quorum, as in a cut or a halt. It owes `replicated`, and says so for about 1,100 items, or fewer below a rating of 200, and 8 to 16 s of its former load.
Its further segments are [excess](../allowances.md), and their requests end `unconfirmed` until a quorum is back. Those items are logged and carried, and nobody is told anything false. But no builder syncs them meanwhile.

| simulated, one run each | unconfirmed before | now |
| --- | --- | --- |
| `busy-side-of-a-cut` | 0.4% | 27% |
| `a-backlog-is-late-after-a-long-cut` | 0.5% | 87% |
| six of `a-dead-relays-backlog…`, whose load begins with the fault | 0% | 76 to 94% |

No more items expire in any. None of the 600 seeds of the families `basic`, `members` and `harsh` that the gate plays shows it.

**Cause.** A builder can't tell 13 honest builders beside it from 13 hostile ones, nor an honest relay from a twin whose other process is beyond the cut. In the second case it would be the only honest holder of more than the others keep room for.
It once vouched all the same, and confirmed items expired. A loss is worse than a late answer.

**Left to try.** An allowance that grows while the chain stands, as far as the builders' memory goes. That would put the miss off, and not end it.

**Tests.** The scenarios that `.ci/known-bugs` marks with 700, each with a cap. The audit puts a miss down to this bug only if the relay reached no quorum, and had taken more than a full bundle (`TestOnlyABusyRelayThatReachesNoQuorumShowsBug700`).
So does the outside check, on real processes. It has caps for `halt-near-the-rating` and `stories-after-a-halt`, where 21% and 58% of the requests ended so.
`TestAnExcessSegmentIsVouchedForOnTheSideOfACutThatHasOverAThird` is expected to fail.

**Not cut.** [Each further claim costs every builder 148 MB](../spent-allowances.md), and any vouching beyond the allowance makes `replicated` less sure. To refuse excess would only lose the items' place in the first block after the halt.
The harm is smaller: answers now [tell of the halt](../telling-a-halt-from-a-cut.md), and wallets send no copies meanwhile.
