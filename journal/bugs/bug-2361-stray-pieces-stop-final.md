# Bug 2361: stray pieces of lost batches stop `final`

**Open. Found by** an independent test, on real processes. f4aad09f has it too.

**How it shows.** Five relays join two. Every builder loses its disk, and five relays lose their pieces of 20 batches, so those batches are lost. The other two keep theirs, which are too few.
76 s later 176 batches were decided and none was final. An intact final batch got 503, and a new item was `undecided` 45 s after its expiry. The halt was blamed on votes, and on relays that had not synced.
It showed in 2 runs of 2. With those pieces deleted at all seven relays, the item was final after 10 and 11 s.
The stall ends by itself. In the runs of [bug 2360](bug-2360-retired-relays-are-out-of-reach.md) it took 30, 44 and 62 s for 3, 5 and 7 batches.

**Cause.** `leastToRebuild` counts only founders, so in a grown group too few pieces make `Survey` offer a height. By a reading of the code, `awaitRebuilding` then holds every deal for the backfill's whole pass, which fails at each height in turn. Why each takes about 9 s has not been traced.

**The cure to try.** Have `Survey` go by how many pieces their labels need. Or stop awaiting the pass once a few heights in a row are short with every relay answering. Neither has been tried.

**Test.** `TestASurveyOfAGrownGroupOffersNoHeightWithTooFewPieces`, which is expected to fail. It shows the survey's wrong offer, and does not time the stall. The second cure would need a test of the validator in its place.
