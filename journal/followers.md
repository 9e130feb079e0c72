# Followers, and fast reading

**The problem.** Only a member could run a node, so every reader loaded a voting builder. At 20,000 items a second that builder answered 55 questions a second about accounts' pending items,
for all its clients together, and [400 idle watchers](bugs/bug-1480-watchers-starve-subscribers.md) made every subscriber 9 s late. Endings had to be polled.

## What a follower believes

| option | why not, or why |
| --- | --- |
| Join the mesh with no seat | It changes the links between members, and their bounds. |
| Check each batch's commit | A batch that was replaced has a commit too, so a lying upstream could show a false `included`. |
| Fetch each batch with its attestation | A batch whose attestation is late would be fetched again, and the history would need a round of signatures for every 64 batches. |
| **Attest only the newest head, and go down by hashes** | Chosen. It needed one new route, for an attestation by itself. A checkpoint enters the same way, and so works in a halt. |

- The roster's history is taken only up to the attested head, since the block of a later amendment may yet be replaced.
- `never` comes from a builder's own `chain.Survey`, over the unbroken run of batches below the tip. A follower has no notices, so an item that a lost batch may have is `pruned`, where a builder can often tell by the tags.
- A batch is encoded again before it is stored. The index goes by offsets, and an upstream could send another valid encoding, such as one with two certificates.
- A relay's answer to a submission can say `final`. The follower strips every ending from such an answer, and puts in its own if it has one.
- Two attested heads that contradict each other stop it for good. One that fails its signatures only counts against its sender, or any upstream could stop any follower.

**What the first version got wrong.** It left an upstream that was silent or false, but not one that never finished listing its pool, listed it again and again, or sent each batch just within the timeout.
And one false 404 made an archive delete the older batches that it later fetched. None gave a wrong answer. Each has a test now.

**What it costs the builders.** An attestation for each block is one call from the upstream to each other builder. That is bounded at one round a tick, as it was for wallets. It has not been measured with 40 builders that each have a follower.

## Reading

The rule was that a builder which nobody reads does no more work. So each index is made by the first reader who needs it, on that reader's budget.

| read | before | now |
| --- | --- | --- |
| a filter on accounts | each subscriber scanned each event | each event is sorted by account once |
| an account's pending items | a scan of the pool | a sorted snapshot of the pool, and the events since. It is taken again when as many items are new, or after 5 s |
| evidence | the IDs of 4 batches were kept, and any other was read and hashed whole | the tree above the leaves is kept for every batch, at a third of a byte an item, and one leaf of 256 items is read and hashed |
| a page of a batch | read, hashed and sorted for each page | once for each batch; then only the page's items, each under a checksum |
| endings | polled | `included` from the batch's file, and `expired` from the fate of each announced item whose expiry the batch closes |

The builder's only standing costs are the tree, which it hashes as it indexes a batch, and a pointer and a time for each announced segment.

**Not built.** An index of the subscribers, which would hand each its matches, does less work while all keep up. But 10,000 that resume at once would each scan the feed, and each would need a bounded mailbox.
A file of IDs beside each batch would spare evidence its 256 hashes, for a tenth more disk and a write in every block.

## What the profiles found

All on real processes, with the follower on 2 cores of a busy machine, at 20,000 items a second and 1 s blocks. Each row is one run.

| found | change | gain |
| --- | --- | --- |
| 22% of the CPU went to moving one host's list of 10,000 streams at each write. We had guessed the lookups. | `fair.Queue` keeps linked lists, and a map for many groups | 10 µs to 0.16 for one host, and 48 µs to 0.46 for 10,000 networks |
| 7% went to a goroutine and a timer for each stream, which watched for a stall | one watcher for all | gone |
| A `batch` event woke all streams at once, each through three shared channels | they wake in cohorts of 256, spread over a fifth of a tick, through one | 10,000 streams: 1.21 cores to 0.95, and a read beside them 22 ms to 3.4 at the median |
| Reads stopped at 4,000 a second with 0.7 core idle | a follower has twice the turns for requests | 5,000 a second on 1.3 cores |
| With 10 s blocks every read waited while a batch was indexed | a query needs no batch above those that are served | not measured alone; a test shows that it no longer waits |
| An evidence allocated about 200 KB, and each collection took 100 ms | a shared buffer for the leaf, no copy for the attestation, and a heap of three times what is live | no gain showed through the noise |

## What is left

[The figures](figures-at-77616a83.md#a-follower) has the results. The aim's 8 cores and 10 minutes of history were not at hand, so whether reads keep 100 ms at p99 is open. Three things may stand in the way:

- With 10,000 streams a collection takes 230 ms of CPU, much of it for stacks, and reads make garbage quickly.
- Each `decided` and `batch` frame is 10,000 writes. With `events=bodies,included` the streams took 0.83 core in place of 1.03, and reads beside them 164 ms at p99 in place of 259.
- A read cost about 0.26 ms with 20 s of history, and 0.33 with 2 minutes, as the index's tables grew. A tenth of that is asking the index whether each pending item of an account is a second copy.
