# Bug 1943: in the simulator, a call's proof could bunch with a link's (closed)

**Found by** [an independent test of stripes](../reviews/review-of-stripes.md), in a run that had none.

**How it showed.** The first 9 s of `sharded.toml` with 1,000 relays, of which a tenth flood from 3 s, broke promise 4 between builders 11 times: 3 proofs in 491 ms, for one.

**Cause,** from reading the code and not from a trace. `p2p` admits no call's proof while a link's is being written. The simulator lacked that rule, so a link's proof that waited for a core could leave after the call's. Real nodes have the rule.

**Fix.** The simulator has it too. With that change alone, the same run passes.

**Test.** None: that run takes four minutes.
