# Bug 66: a paused prover made its node's memory grow, and refusals outlasted it

**Found by** the review at 2efa78f.

**How it showed.** With its prover stopped, a relay went from 64 MB to 570 in 150 s. Apart from that, a relay said `prover_busy` for about 6 s after a prover that hung has resumed.

**Cause.** Each lost fold doubles the patience, up to 64 times, and checks shared it. Peers bring more at every tick, and each holds its proof while it waits. Worse, gRPC keeps every request that is queued behind a write which is stuck, even after its call has been given up. The refusals had another cause. A core that has run a wasted check rests for as long again, which keeps a flood to half of the lane. A check that failed after a hang of 10 s thus kept its place for another 10 s, and new checks had none.

**Fix.** Checks keep the plain patience of 20 ticks, and a socket that is left unread for 6 ticks is closed, which frees the queue. The same relay then had 116, 102, 72, 72 and 90 MB, at 30 s apart. A rest lasts half a second at most.

**Test.** `TestChecksGetNoMorePatienceWhenFoldsDo` and `TestAProverThatStopsReadingIsHungUpOn`, in `internal/world/prover`. `TestACheckThatHungDoesNotHoldUpTheNextForAsLongAgain`, in `internal/node`, waits 10 s without the bound on the rest. `conformance/run sidecars` showed the refusals, in most runs.

**Cost.** A check that takes over 20 ticks fails, and is asked again. A pause of over 6 ticks loses the fold in progress.

**Tried, and not enough.** The plain patience alone: the relay still grew by 70 MB in each 30 s, to 538.

**Attacked** by someone who did not write it. On ten cores `sidecars` passed: the last refusal came 1.2 s after the prover resumed. On three busy cores, with hangs of 2, 5, 9 and 13 s, the refusals went on for 6 s after the last. Each was one run, and came before the bound on the rest.
