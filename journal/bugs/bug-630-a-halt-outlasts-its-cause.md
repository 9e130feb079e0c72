# Bug 630: a halt lasted as long again after its cause was mended (closed)

**Found by** an independent test of what the code assumes of CometBFT.

**How it showed.** One builder of four lost its prover, and another was killed. When the second came back after 400 s, the next block took 403 s, and `replicated` items expired.

**Cause.** A builder with no prover votes for no block, so three builders went through round after round. CometBFT sends a peer only the votes of the peer's own round. So the builder that returned waited out each round that it had missed.
And each round's timeouts are longer than the last's, so once it had caught up, a round took half a minute.

**Fix.** Both parts are in `comet/rounds.go`. Neither asks why a builder votes for no block, so they serve for a wrong clock or a hostile builder too.

- A builder joins a round that over a third of the builders have announced, if it is two or more behind. Tendermint's paper has that rule, and CometBFT lacks it. The log records the leap, so that a replay takes that round's proposal.
- Timeouts begin anew when a builder prevotes that did not in the last round. Each run of growth must be twice as long as the one before, so builders that come and go can delay long timeouts by at most three times.

These are from real processes, with the `free` prover, on busy cores. Each is one run.

| halt | before | joining alone | with timeouts anew |
| --- | --- | --- | --- |
| 60 s | 56 s | 11 s | 6 s |
| 400 s | 403 s | 36 s, and an item with 30 s to live expired | 13 s and 11 s |

| option that was not built | why |
| --- | --- |
| Send the laggard a quorum's votes of the latest round | It needs a new message, and a way round CometBFT's two unknown rounds for each peer. |
| End the timeout that is under way, by leaping to the next round | A hostile builder could make one honest builder leap alone, and the round that it left would then lack a quorum. |

So the timeout that is under way still runs out. It grows with the square root of the halt's length.

**Cost.** One more private function and one more private field of CometBFT are used. On a network that needs long timeouts, hostile builders can triple the rounds that it takes to reach them.

**Tests.** `TestABuilderThatReturnsToAHaltWaitsOutNoRoundThatItMissed`, `TestABuilderThatHasJoinedARoundIsInItAfterACrash`, `TestTimeoutsBeginAnewWhenABuilderReturns` and `TestBuildersThatComeAndGoKeepNoTimeoutsShort`.

**Attacked.** The leap made [a new halt](bug-765-a-leap-past-a-needed-round.md), and [took the wrong builders' word](bug-766-a-leap-on-the-wrong-word.md). A builder now joins the round before the announced one. The timeout that is under way is [bug 767](bug-767-a-grown-timeout-runs-out.md).
