# Bug 280: a slow clock ends a wiped relay's doubt too soon (open in part)

**Found by** [a review](review-of-answers.md) of [the rule for nodes that may have forgotten](forgetting.md).

**How it shows.** Two relays of three witness a batch. One of them is wiped, and starts beside the third with both clocks a minute slow. It takes the third's old notice for one that was sealed after its start, and saves that it is no longer blank.
The clocks are mended, and the builders come back on old disks while the other witness is away. They survey two relays that seem to remember, and a second batch is final at that height.
The fault model allows this: any relays' clocks may be wrong, and no relay is on an old disk.

**Cause.** "The chain has gone on without it" is judged by the relay's own time, which its peers alone could confirm.

**Fixed in part.** The relay now also needs a linked builder that is sure of its time and does not deny the relay's. `TestASlowClockDoesNotMakeAWipedRelayAWitness` fails without that.

**Still open.** That one builder may be as slow, or hostile. `TestNorDoesItIfOneBuilderIsAsSlow` is the expected failure. It takes a wiped witness with a slow clock, such a builder, a third of the builders on old disks that don't show, and every other witness away.
A wiped builder ends its own doubt by its clock too (`node/chain.go`, `comet/recovery.go`). That was read, and not tried.

**Options, none built.**

| option | why not yet |
| --- | --- |
| Every linked builder must share the clock | One hostile builder would keep all its feeds blank from the launch on. |
| A third of the builders must | A relay links to two, so every relay would dial a dozen more at a launch. A third may still be slow alike. |
| The pledge carries the relay's age by its steady clock, and each builder judges by its own time | This looks complete, since a quorum that surveys has a right clock among it. It changes the pledge, and a restart begins the age again. |

**A design with no clock.** The relay needs a height that none of its lost pledges is above. It can ask for one as it asks for a denial.

1. A blank relay puts a nonce of this life in an inquiry. A builder answers with its tip, under a tag that covers the nonce.
2. A builder answers only when it could deny an item: it has surveyed the jury in this life, and has lately heard a quorum of the builders name nothing higher.
   A fresh word alone is not enough. In the test every builder is on an old disk, and would honestly name an old tip.
3. The relay takes answers from over a third of the builders, and the highest tip that it can verify. One of them is honest, and a liar can only raise the height as far as a real notice.
4. It is blank until it has saved a notice two above that tip, since it may have pledged a block that was decided while the answer was made. That height is its `sure_at`, as now.

A launch still works, since the first survey counts blank relays once all have answered. What is unproven is the margin of two, where blocks are shorter than the five ticks for which a builder's word is current: the quorum's heights would have to be heard after the nonce.
It changes the peer protocol, and costs each new relay one inquiry of a third of the builders. A wiped builder could end its own doubt in the same way.
