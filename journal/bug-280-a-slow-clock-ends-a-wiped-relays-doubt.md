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
