# Fetching older batches, and restarting builders in turn

**Problem.** A wiped builder voted within seconds, and then fetched its older batches one at a time: a call for the notice and one for the batch,
each with a handshake. On real processes, over round trips of 20 to 200 ms, 80 small batches took 95 s. Until it has them, no other builder may be restored.

**What was kept.** The backfill's loop decides when a batch is lost, and several bugs were mended in it. So it still judges one height at a time,
and `fetchAhead` only puts on the disk what the loop is about to ask for. The heads come first, 2,048 in a call, and give each batch's size. So a round can be planned in bytes:
twice what the last round's rate would bring in 3 s, up to 64 MB. Small batches come 24 to a call, and others up to 32 calls at once, spread over the builders.
A fixed width was not built, since [many calls starve each other on a thin line](bugs/bug-187-a-slow-batch-halts-the-chain.md).

These are in virtual time, with three senders on one line, and 450 ms before each call's first byte. There is no slow start and no disk.

| | 600 small batches, 100 Mbit/s | 50 of 190 KB, 10 Mbit/s | 12 small, 30 KB/s |
| --- | --- | --- | --- |
| the line's limit | 6.3 s | 7.7 s | 53 s |
| one at a time | 546 s | 52 s | 126 s |
| rounds that grow at most fourfold | 12.9 s | | 126 s |
| rounds that grow by the measured rate | 16.0 s | 13.3 s | 126 s |
| and a run is late only by the bytes of all that share the line | 14.0 to 14.5 s | 11.8 to 14.0 s | 126 s |
| and a round has only whole runs (chosen) | 11.9 to 13.1 s | 11.4 to 14.0 s | 126 s |

Faster growth first made it slower: a run that shared the line looked late, and was asked of a second builder too. The fourfold limit was not tried again with the last two changes.
The first rounds take about 4 s whatever the line, so 600 batches come at just about half of its rate, and 1,200 at 58 to 64% (`TestOlderBatchesComeAtHalfOfTheLinesRate`).
On the thinnest line every answer is late, so all three builders are asked, as before.

On real processes, on a machine that was 92% busy, the wiped builder had all of 210 batches 14.1 s after its start, in one run. Rated batches on a real line were not timed.
The last 130 s, which a builder needs before it votes, are fetched as before: bugs 29 and 187 stay open.

**Restarts.** The guide said to restart the next builder when the last was `ready`, which is 2 to 3.5 s before it votes. So several were silent at once, and the chain stopped for 6 to 9 s.
Holding `ready` back was rejected: a builder must be ready within 10 s, and may rightly not vote for much longer. The guide now waits for `/syncz`, as it did for a restore.
With seven builders on real processes and 2 s blocks, the longest gap was then 4.5 s, which is one missed turn. That is one run.
