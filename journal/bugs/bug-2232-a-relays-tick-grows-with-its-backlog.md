# Bug 2232: a relay's tick grew with its backlog (fixed, but for the steps that take a block)

**Found by** `BenchmarkAGatewaysBacklog`, which was written to look for it. All figures are of one machine's steps on the stage, with other work on the same cores.

**Cause.** In each tick, four to six passes went through every open story. And each checkpoint hashed every item of each expired segment, only to find that the first had no ending.

**Fix.** Open stories are in pages, and a pass leaves out a page in which nothing has changed or come due (`status/open.go`). Their order is as it was. `Decided` stops at the first open item.

| a gateway | 76,800 items, before; after | 768,000 items, before; after |
| --- | --- | --- |
| a tick in the halt | 5 to 7 ms; 0.1 ms | 47 ms; 0.1 ms |
| its longest step | 14 to 19 ms; 0.4 ms | 75 to 82 ms; 0.3 ms |
| a tick while 24,000 items expire in each second, or a tenth of that | 5 ms; 0.4 ms | 73 ms; 3 ms |
| its longest step | 32 ms; 3 ms | 518 ms; 36 ms |

**Not taken.** A fixed number of stories in each tick is simpler, but a gateway would then call an item pending for 12 s after its expiry.

**What is left.** A step that takes a block costs about a microsecond for each of the relay's own items in it, so up to 0.5 s at a gateway that has all of a full block. A page with lives of many lengths is looked at in each tick in which one ends.

**Cost.** Eight bytes for each story.

**Tests.** `TestPassesLookOnlyAtThePagesThatNeedIt`, and the benchmark.
