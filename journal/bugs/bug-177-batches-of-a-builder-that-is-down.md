# Bug 177: batches did not count as missing while their only holder was down

**Found by** a tester of the operator's tools, who attacked the fix of [bug 138](bug-138-history-leaves-with-a-builder.md).

**How it showed.** One builder admitted three more, and was killed while they were fetching its history. They then said plain `ready`, so `roster submit` let it leave. 130 final batches were at no member.

**Cause.** Once a quorum lacked a batch, it was taken for pruned.

**Fix.** It counts as missing until every seated builder has said that it has nothing there. At first a vacant seat counted as silent, which a tester saw by reading: `TestAVacantSeatIsNotWaitedForToSayWhatItHas`.

**Test.** `TestBatchesCountAsMissingUntilEveryBuilderHasSaidThatItLacksThem`, in `internal/world/engine/validator`, fails without it. In the first case, on real processes, the three now go on saying that they lack 134 batches.

**Cost.** If a builder is set to keep more than any has, it reports the rest as missing while another is down or mute. Removing that other then takes `--batches-lost`.

**Attacked** by a tester who did not write it. On real processes three new builders went on saying that they lacked 54 batches for the 30 s that their only holder was down. They fetched them when it was back, and after it left none of 535 was lost. By reading, a holder that answers but takes minutes over each batch can still make the count 0; that was not run.

**Attacked** by a tester who did not write it. The last mend, for vacant seats, was only read. Nothing was found.
