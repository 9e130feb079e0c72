# Bug 305: hostile rivals kept a twin's item out until it expired (fixed)

**Found** by two reviews, by calculation. [Bug 405](bug-405-many-orphans-are-late.md) is what was left. That seemed to cost only time, but a burst of rivals could still make such an item expire.

**How it showed.** Two processes have one relay's key, and die. Each has told an item as `replicated`, in segments of one name. The second segment must reach a quorum in bequests, or get some of a block's 2,048 places for what voters may lack.
Hostile relays give each builder another version of every segment. Their rivals filled both, the smallest first, for as long as they liked.
`TestHostileRivalsKeepOutNothingThatWasVouchedFor` shows it in virtual time, with 30 relays and 4 builders.

**The missing invariant:** a builder vouches for no more than it can deliver. At full size a hostile tenth, within its credit, makes 80,000 items a second in 40 versions. Builders vouched for all of them, and can pass on a fortieth.

| option | verdict |
| --- | --- |
| Fair shares by origin, alone | Not enough. Among 400 origins, one holder sends each heir 130 bytes of each in a tick, so 600 items take 1,400 ticks. |
| A higher pace | 39 MB/s from and to each builder, and blocks of four times the rating. |
| No vouchers for a known equivocator | A relay that once had a twin would never say `replicated` again. |
| **No vouchers for an origin while the builder is behind with its rivals, unless a quorum holds the segment; and what was vouched for goes first** | Kept. An attack adds to what is owed only in its first ticks. |

**Four more places starved the same segment.** Reading the whole way from giver to block found them.

| place | mend | test, which failed before |
| --- | --- | --- |
| Each builder began its bequests at a fixed place in its list. | Deleted. Every other bequest goes by age. | the one above |
| An heir counted 4 KiB for each orphan, and forgot a giver's oldest bequest. Tiny rivals that an honest giver passed on pushed out the twin's. | The number has its own bound, shared by origin. | `TestTinyOrphansPushOutNoOtherOriginsOrphan` |
| A proposal took the 16 oldest proofs, which had rivals that never left. | What a quorum holds comes first, and is merged under one proof. | `TestRivalsThatEveryHeirHoldsKeepNoOtherOrphanOut` |
| Each block shared its scarce room afresh, so a segment above one share never fitted. | Origins share it over many blocks. | `TestALargeRivalGetsItsTurnAmongSmallOnes` |

**A wrong guess.** The first test passed on the old code. One of its two holders happened to begin its bequests near the segment. It now plays both twins' turns.

**Bequests added to an overload.** With a hostile builder giving every other twice the rating, blocks had 245% of it (`TestEndlessBequestsAddNothingToAnOverload`). A limit while the builder's level held did nothing, since that level lifts in a steady overload.
A fixed 5% in busy blocks gave 133%. They now get what recent blocks have left of 115%.

**What no design can mend.** Before it knows them for equivocators, a builder can't tell 400 hostile relays from 400 honest twins. If each spends a saved bundle at once, in 27 versions that hostile builders vouch for too, ten million items are owed.
No chain of this rating includes those in 120 s. Only waiting for a quorum before every `replicated` would prevent that. A segment smaller than theirs still passes them.
