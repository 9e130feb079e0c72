# Bug 476: a relay that is asked for many old stories at once says 503 to some (closed)

**Found** by [the outside check](../reviews/review-from-outside-of-fates.md). Nothing had failed for 40 s, and a relay that had lost its disk was asked for 32 stories at a time. It said `not_ready` to 13.

**Cause,** from reading the code. A relay with no story has a builder search, about once a tick. The answer has a commit for each batch that it names, and ends at 256 KiB. So items of many batches take more searches than a client waits for.

**It costs only time.** Of 65 items in 65 batches, 31 were a 503 at the first try, 4 at the second, and none at the third. It is not new: with one load, on the same busy cores, 99d8466 left 19 untold and this version 7, or 27 while it was also asked for fates and evidence.

**It also fails the simulated `soak-shards.toml`:** "a relay that could ask the builders told no story for 10 s". With `--until 240s` that is so of 48 answers at 8a60a6c6, and of 59 at e9d4227.
In the trace relay 4 is wiped and then cut off. When the cut heals at 218 s, clients wait for 41 old stories. The last comes at 230.7 s, for three reasons:

- A full answer tells about seven of them.
- Searches for the relay's new items take every other turn, so one search a second is for old ones.
- Five of the twelve got an empty answer at once, all from one builder, which had just given three full ones. Why it declined was not traced. Both kinds of search share `searchTurn`, so ten of the twelve went to that builder.

Of the 42 stories that any relay withheld around then, 19 were read. Each was told as included and final by 232 s, at the height that it had had before, if any. The first 400 s pass with `--safety`.

**Fix.** A story ends on any final fate that the relay hears, and the relay asks for the fates of the items that clients wait for. Those take no commit, so one answer tells 256 stories.
The search goes out too, since it brings evidence, 404, and the relay's other stories of a batch. 256 clients may wait at once, where 64 could.

**Cost.** An ending may now rest on a quorum's word, as a fate and `final` already did, where it had a proof. The relay's own tally must have reached the batch all the same.
A relay that is asked about items that it lacks sends one more inquiry in a tick.

**Not chosen: fates alone.** Every builder works for every fate, so the whole network gets 6,000 a second. A halt of a minute at the rating leaves 1.2 million stories, which would take 200 s. That is arithmetic, and was not built.

**Tests.** `TestAWipedRelayTellsTheStoriesOfManyBatchesAtOnce`, `TestAStoryEndsOnAFateThatAClientAskedForButNotOnAWrongExpiry`, `conformance/run old-stories-at-once`, and [a scenario](../../scenarios/regressions/a-wiped-relay-is-asked-for-many-old-stories.toml).
