# Bug 142: a relay forgot a story that had never become final (open in part)

**Found by** a tester of the operator's tools.

**How it showed.** Two relays of four were away for 15 minutes, so nothing was witnessed. 11 minutes after their expiries, 40 of 40 stories went from `included`, not final, to 404, which a client takes as `lost`.

**Cause.** Stories were forgotten by the clock alone, in memory and on the disk.

**Fix.** The 11 minutes count from when the relay had a witnessed batch that closes the expiry. They begin again while verdicts still end stories with earlier expiries. See `relay/retention.go`.

**Test.** `TestAStoryIsKeptUntilClientsHaveHadTimeToHearItsEnding` fails without it.

**Cost.** Stories pile up while nothing is witnessed. With 262,144 that are past the old limit, the relay is not ready, and takes no more items until they end.

**Attacked** by a tester who did not write it. The first case no longer shows on real processes: 40 of 40 stories were `undecided` after 15 minutes, and `included` and final 15 s after batches were served again. A relay that restarted late in such an outage said 503, and then ended its stories rightly.

**Still open.** A story that no builder decides in those 11 minutes is forgotten as before, and is then 404: `TestAStoryThatNoBuilderDecidesIsKeptUntilOneDoes`.
And a relay that has lost its disk searches back only 11 minutes by the clock. So it says 404 of an older item whose batch has only just been witnessed: `TestAWipedRelayFindsAStoryWhoseBatchWasWitnessedLate`. Both are expected to fail.

**Left to try.** For the first, keep such stories until there are too many, and then say 503 of any unknown item. Simply to keep them would in the end stop a relay for good, since builders prune what would decide them.
For the second, builders know [since when they have served each batch](bug-140-pruned-before-it-was-served.md), and could search down to that. Those searches would read more, and were not built.
