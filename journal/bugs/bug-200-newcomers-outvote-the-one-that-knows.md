# Bug 200: builders that joined one skipped the batches that it had only lately served

**Found by** a tester who attacked the fix of [bug 172](bug-172-a-new-builder-skips-late-batches.md), by reading.

**How it showed.** Batches were witnessed late, and three builders joined one. Each asked what clients are still owed, and took the second lowest answer, which was another newcomer's. They said that they lacked nothing, so the old one could leave with the only copies.

**Cause.** A builder that knew nothing answered as one that knew.

**Fix.** One that has served nothing for long, and lacks the chain's start, says that it can't tell. A height is taken if over a third of the builders name it or a lower one, or can't tell. If those that are silent could change that, the builder goes on asking, and counts batches as missing.

**Test.** `TestThreeBuildersThatJoinOneFetchWhatItHasOnlyLatelyServed`, in `internal/world/engine/validator`, fails without it. The fix was not run on real processes.

**Cost.** An answer on `chain-owed` may have a ninth byte. For 13 minutes after an honest builder is wiped, a hostile one can have the next that is wiped fetch and keep all the true history that it offers, or answer 503 for what all have pruned. With one such builder and one that is down, a third that is wiped counts batches as missing for that long.

**Attacked** by a tester who did not write it. On real processes three builders joined one after batches were witnessed 14 minutes late, and every node was restarted while they fetched; one run with each version. The old code stopped 173 batches short and said that it lacked nothing. The new fetched them all, and counted them as missing until then.
