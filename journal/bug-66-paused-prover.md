# Bug 66: a paused prover made its node's memory grow (the refusals are open)

**How it showed.** With its prover stopped, a relay went from 64 MB to 570 in 150 s. Apart from that, a relay says `prover_busy` for about 6 s after a prover that hung has resumed.

**Cause.** Each lost fold doubles the patience, up to 64 times, and checks shared it. Peers bring more at every tick, and each holds its proof while it waits. The refusals were not traced; by reading, the hang passes for a shortage of CPU, after which the relay's window reopens slowly.

**Fix.** Checks keep the plain patience of 20 ticks. Nothing has been tried for the refusals.

**Test.** `TestChecksGetNoMorePatienceWhenFoldsDo`, in `internal/world/prover`. `conformance/outside/run sidecars` shows the refusals.

**Cost.** A check that takes over 20 ticks fails, and is asked again.
