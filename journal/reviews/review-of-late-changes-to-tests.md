# A review of late changes to tests and marks

The reviewer is a model that wrote none of these changes. Scenarios ran in the simulator, at d11e7985 unless another commit is named.

## Two marked scenarios failed

**`a-thinner-line-fills-at-a-heal`** no longer showed [bug 82](../bugs/bug-82-shortages.md). Its line now has 20 Mbit/s in place of 22, with the same seed, mark and caps. That is as strict.
Seeds 1 to 4 all break the same bound in the same shortage, and nothing else. The cause was not traced again. The old case passes with no mark, and is a regression.

**`a-dead-relays-backlog-among-squatters`** did not replay. One binary and seed gave five results in eight runs, since builders weighed segments in a map's order. 3f2827a4 mends that.
In a fixed order, 253 late pairs are included before they are covered, which the mark does not name. Nothing expires. [Bug 15](../bugs/bug-15-a-backlog-is-no-flood.md) is no worse: one seed of 14 has such pairs, and at 190fcbe3 another one of the 14 had.
To name them in the mark, within the same total, is looser in the letter, and has cause. This review left the mark alone. Its first bisection of that failure blamed an innocent commit, so repeat a run before you bisect.

## The changed tests

| change | verdict |
| --- | --- |
| The simulator's question about an item that was included elsewhere, 65b89a2d | As strict on answers, by reading. It asks as a client only if the relay answered `included` and began no story. A wrong height, a forgotten item and a withheld story still fail. |
| The lost batch's copy, bb18e4c6 | Stricter than cd53db1b. **Looser than 190fcbe3, [with cause](review-of-final-at-once.md):** `unconfirmed` passes, but only if the copy was seen replicated and its story no longer says so. It passed 10 runs. |
| The second try after a 503 in `conformance/followers.py` | **Looser than its cause, and narrowed.** It excused any follower in any play. Now only a follower whose files were spoiled is asked again. |
| The planted bug `landing-unheeded`, 7423eb20 | As strict. The relay still ignores its builder's word, and a test catches that. |
| The test of the metrics' names, 7423eb20 | As strict, by reading. A follower must serve the one metric that is a follower's, and every other name is checked as before. |
| The simulator's waiting wallets, 470e8a8d | As strict, by reading: they still wait for an inclusion that is final. They no longer poll every 250 ms, and nor do the real wallets. So simulated times to `final` are about 125 ms lower for that alone. |
| The new marks of bugs 1641 and 1642 | They hide no regression. 190fcbe3 shows 1641 alike, and 1642 with seeds 1 to 4. The marked seed, 5, passes there, and now fails by only 6 items, so it may flip. Seed 1 fails by 94. |
| `first-turns-in-a-row`, and three new regressions | Stricter: a mark is gone, and no workload changed. |
| The audit, `.ci`, and the lists of known bugs | No excuse changed since 190fcbe3. The audit has only a new wording and a new field. |

## Two of the followers' plays failed

Four plays ran once each on real processes, at 16f08909, on a busy machine. `lost` and `replaced` passed, and `disks` was not played. Neither failure involves the second try. Neither is traced or mended, and neither has a bug's number yet.

- **`network`: a stream lacked a `gap`.** The follower `second` follows `plain`, whose disk was full for 12 s. As that ended, `second` streamed batches 21 and 23. Each had 40 items that it had not announced, and no gap since the batch before. [The guide](../../docs/followers.md) promises one. No other answer of 29,977 was wrong.
- **`roster` ended with no verdict.** Long after its files were spoiled, a follower answered `roster history` with a 503, since it could not read an amendment. Whether it would have fetched that again is not known.
