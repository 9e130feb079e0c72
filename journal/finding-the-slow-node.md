# Finding the slow node

## The problem

With one relay's uplink cut to 6 Mbit/s, its status was healthy, and its peers had the alert for slow acknowledgements. Since builders now hold the replicas, the peers no longer suffer:
their median was 0.36 to 0.41 s before the cut, and 0.36 to 0.39 after. But nothing showed the slow line, or a slow disk.

## The measure

Timing messages of our own would need a new message, and CPU on every link. The kernel already has each link's recent and least round trip, and what lies between them is spent in queues, however far the peer is.
It is asked only for a status or a scrape, and off the loop. A link is slow at 100 ms, since a delayed acknowledgement alone can add 40. A peer that is short of CPU doesn't show in that, but in the link's queue.

Syncs are timed by a wrapper around the file system, for 260 ns each. CometBFT's own files are outside it, though on the same disk.

## Who is at fault

Both ends see a slow link, so the alerts blame the end whose other links are slow too. The first rule wanted over half. On nine real processes, the slow relay saw 3 to 6 of its 6 links as slow, but its peers only 3, so the rule is now half, and at least two.
With Prometheus on that network for 200 s, two alerts fired: `LineFull` at the slow relay, and `SlowPeer` with its name. No other was pending.

## Bytes written

By `/proc/PID/io`, in MB/s, for six relays and four builders on one real disk, 30 s each. All items went to one relay.

| load | that relay | another | a builder |
| --- | --- | --- | --- |
| none | 0.16 | 0.16 | 0.33 |
| 5 single items a second | 0.87 | 0.16 | 0.60 |
| 50 | 6.9 | 0.18 | 0.63 |
| 1,000 of 300 B, in bundles | 1.44 | 0.75 | 1.09 |
| 2,000 | 2.69 | 1.31 | 1.83 |

So a builder writes 740 B an item, which is 1.3 TB a day at 20,000 a second. The other relay's 560 B an item is taken to be its pieces of four builders' batches. With 100 relays to a builder, that would be 15 GB a day.
The guide's figures are these estimates, and were not measured at full size, nor with a large index being compacted.
