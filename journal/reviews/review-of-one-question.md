# A review of the one question to the builders

A model that wrote none of [the change](../one-question.md) tested it, at ea88a87b. It found no wrong 404, no wrong `expired` or `never`, and no story that failed to end. It found two ways for a relay to go back on `included`, and both are mended.

## On real processes

Seven runs had the `free` prover, two shards, 4 or 6 relays, and 4 or 7 builders, on four shared cores. They recorded 464,000 answers about 96,000 items, and checked each against the batches.
Clients sent included items again, to any relay, alone and in bundles with new items. They also fetched evidence at relays, with and without an attestation, and `verify` passed each file.

| run | result |
| --- | --- |
| An upgrade from 5d0383a8, stopped with items pending, and with stories open, included and expired | held |
| Random kills, pauses, wipes and restores; and after the fixes, with cuts too | held |
| Builders that make their indexes again, or are wiped or restored, beside wiped relays; a halt; a flood of fates | [bug 1290](../bugs/bug-1290-a-flushed-fate-takes-back-a-story.md) |
| A builder and a relay join, and the builder is removed, while relays are wiped and restored | held |
| 8,000 fates a second beside restarts, before and after the fix for bug 1290 | that bug once before, and not after |

No run was long enough for builders to prune, and none had a hostile node.

**[Bug 882](../bugs/bug-882-a-copy-is-pending-through-a-halt.md) showed in every run.** The answer `logged` often called a copy pending, and so did a story that was read just after it. The answer `replicated` did so when its time was up, while builders were down, cut off or flooded.
In the flood it did so for 19 of 4,608 copies, where 5d0383a8 did for 282 of 5,119.

**A flood of fates now costs more time.** The flood was above the builders' allowance. These are single runs, side by side:

| | 5d0383a8 | ea88a87b |
| --- | --- | --- |
| p99 of `replicated`, where many bundles had copies | 0.63 s | 1.91 s |
| submissions that failed at first, in 20 s after two relays of four restarted | 20 of 388 | 40 of 385 |
| 503 for a story, in the whole run | 50 | 206 |

## Over a third of the vouchers

Hostile builders alone clear nothing. With one honest builder that still believes that it has caught up, they did, and only timing stood in the way: [bug 1291](../bugs/bug-1291-a-voucher-older-than-the-relay.md).

After both fixes, 99 of the gate's 100 simulated scenarios with a chain and a restart or a change of the roster ran as marked. `a-gateway-returns-among-hostile-builders` failed as it did before them.
None of 300 searched seeds failed, but for two by known bugs. The outside check's `fates-in-shards`, `relays-forget` and `old-stories-at-once` held.

## The tests

All 29 planted bugs of the gate were caught. Of seven more in the new code, two got past the tests of stories, and each now has a test:

- A check that ignored notices which the ledger had not reached: `TestABuildersCheckClearsNoItemWhileItKnowsOfABatchThatItLacks`.
- A check that always said that its builder had caught up: `TestBuildersThatMayBeBehindClearNoItemOfARestartedRelay`.

| changed | verdict |
| --- | --- |
| The tests of sifts, of lying peers, of empty answers and of undecided items | As strict. The lies and faults moved to the new messages, and the client must hear the same. |
| `TestACopyFromAnotherShardIsNotPendingThroughAHalt`, and its mark | Stricter, with the new test of the default answer. |
| `TestBesideEmptyBuilders…`, the chain's and the index's tests, the MACs' and the bytes of a denial; bug 1061's scenario | As strict, or stricter. |
| `TestOneSearchBringsBackAllOfARelaysStoriesInABatch` | Looser inside, since no story is fetched unasked. No client hears that, and every story that is asked for must now be told in a tick. |
| The follower's tests of searches | As strict, for evidence or fates. The test of each inquiry's own denials has half as many inquiries, since none share a message. |
| The two tests of joined searches, and the test of turns to search | Deleted with what they tested. None was of an answer to a client. |
| The mark of bug 73 | As in 5d0383a8. |
