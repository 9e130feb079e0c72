# Bug 198: a builder that waited for its seat said 404 of final batches

**Found by** a tester of the operator's tools.

**How it showed.** A wiped builder was started with `--join`, while that node was down. Every request for a batch got 404 `wrong_role`, which tells a client not to try again.

**Cause.** While a node waits, its API had a stand-in for a relay, and none for a builder.

**Fix.** Whatever needs a builder is 503 `not_ready` meanwhile. It costs nothing.

**Test.** `TestABuilderThatWaitsToBeAdmittedDeniesNoBatch` fails without it. In the first case, on real processes, every such answer is now 503.

**Attacked** by a tester who did not write it. The first case was run twice. While the node to join was down, all 285 answers on five paths were 503, and none was 404 once it was up.
