# Bug 142: a relay forgot a story that had never become final

**Found by** a tester of the operator's tools.

**How it showed.** Two relays of four were away for 15 minutes, so nothing was witnessed. 11 minutes after their expiries, 40 of 40 stories went from `included`, not final, to 404, which a client takes as `lost`.

**Cause.** Stories were forgotten by the clock alone, in memory and on the disk.

**Fix.** The 11 minutes count from when the relay had a witnessed batch that closes the expiry. They begin again while verdicts still end stories with earlier expiries. See `relay/retention.go`.

**Test.** `TestAStoryIsKeptUntilClientsHaveHadTimeToHearItsEnding` fails without it.

**Cost.** Stories pile up while nothing is witnessed. With 262,144 that are past the old limit, the relay is not ready, and takes no more items until they end.

**Attacked** by a tester who did not write it. The first case no longer shows on real processes: 40 of 40 stories were `undecided` after 15 minutes, and `included` and final 15 s after batches were served again. A relay that restarted late in such an outage said 503, and then ended its stories rightly.

## Three more ways to a false 404

| how it showed | fix | test |
| --- | --- | --- |
| A story that no builder decided in those 11 minutes was forgotten. | It goes on a shelf, and is written again before the disk would delete it. See `relay/shelf.go`. | `TestAStoryThatNoBuilderDecidesIsKeptUntilOneDoes`, `TestARenewedStoryIsKeptForAnotherRetention` |
| A wiped relay searched back only 11 minutes by the clock, and missed a batch that had only just been witnessed. | A search for an item with no story says so, under the denials' tags. Builders then go down to [what they have served for 11 minutes](bug-140-pruned-before-it-was-served.md). The relay tells whatever they find, however old. | `TestAWipedRelayFindsAStoryWhoseBatchWasWitnessedLate`, `TestNoPeerCutsASearchForAnUnknownItemShort` |
| A wiped relay stopped searching 13 minutes after its start, though nothing had been witnessed since. | That time counts as a story's does. | `TestAWipedRelayDeniesNoItemUnaskedWhileNothingIsWitnessed` |

The first test of each row fails without its fix. The last two rows were also played on real processes, with two relays of four away for 14 minutes. Before, all 12 items were 404. Now they were 503, and then `included` and final.

Builders prune, so a shelved story may never end. It must then stop nothing else. It does not count towards the 262,144, and builders are asked about it only when a client asks, and in a search of its own: `TestStoriesThatNobodyCanDecideHoldUpNoOthers`.

**Cost.** A field in an Inquiry, and one in each story on the disk. The shelf has 65,536 places, at 12 MB, and 3 MB of writes in 11 minutes.
A relay that has filled it drops the oldest, and says 503 of every unknown item until it starts with fewer: `TestARelayWithTooManyUndecidedStoriesDeniesNoneAndTakesNewItems`.
A search for an unknown item reads up to two minutes more of the index. At a builder that has not yet run for 11 minutes on its disk, it reads all of it. That was not timed.

Builders that are still fetching those batches are [bug 189](bug-189-denied-while-still-fetching.md).

**Attacked** by a tester who did not write it. On real processes a relay came back with 8 open stories whose batches had been pruned: it said 503 of them and never 404, for 14 minutes, and also after it had deleted their first file and restarted. The case that had only been read showed, and is bug 189. On busy cores, with about 1,000 batches not yet served for long, a burst of 128 questions about unknown items all got 503.
