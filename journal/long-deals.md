# A deal takes as long as its bytes need

## The problem

Each piece had 5 s, all pieces of a batch left at once, and a retry sent them all again. One large batch on a thin line stopped `final` for minutes, or for good ([bug 2165](bugs/bug-2165-a-large-batch-is-never-dealt.md)).
A cure had to meet three needs that pull apart. A slow honest line must get through. A relay that drips on purpose must hold nothing up. And a healthy deal must be no slower, since `final` waits for it.

## When a transfer ends

| option | verdict |
| --- | --- |
| A deadline in proportion to the size. | It needs the line's rate, and the number of streams that share the line. Nobody knows either. |
| Any byte renews the deadline. | A byte in 4 s holds a place for ever. |
| **Bytes earn time at a least rate, up to the patience.** | **Chosen:** `wait.WhileMoving`. A stream needs 6.5 KB/s, a builder's reply 16 KB/s, and a whole withdrawal 128 KB/s. |

A least rate that suits a hundred streams on a thin line is too low to keep a liar out of anything that is shared. So nothing shared goes by one stream's rate.
A question to the group still has 5 s, since its size is fixed. A withdrawal counts a relay's bytes only as far as enough relays to rebuild a batch have sent as many. A round of mending leaves a slow relay to the next round.

## What is kept

A relay keeps in memory the longest start of a piece that broke off, and a builder checks its hash before going on from there. A retry asks for each piece's seal and each part's hash, so it needs no memory of its own, and works after a restart.
A builder keeps what has come of the largest withdrawal that was cut off. It first kept the last one. On real processes, small batches were then rebuilt between two tries of a large one, and relays sent 49 MB each where the pieces had about 30. They now send 37.

We first sent a piece's parts without waiting for each answer. With streams that broke every 700 KB, 114 MB crossed the line for 73 MB of pieces: each later part lost its start to the first one's. Parts now go one after the other.

## What is in flight

Any half of the pieces are enough, so on a shared line the other half double the wait.

| option | verdict |
| --- | --- |
| A fixed number of places. | Not built. On a far line each stream waits for round trips, so few places would slow a healthy deal, and a slow relay would hold one. |
| Send half, and the rest after a timeout. | Not built. A timeout is a fixed deadline again, and dead relays would delay every deal. |
| **All start. Once the deal is 1 s overdue, those furthest from their end rest.** | **Chosen:** `deposit/race.go`. A healthy deal is over by then, and is paced as before. |

The relays are ranked by the whole time that each would take at its rate so far. A recent rate would find a late drip sooner. But by reading, it would also swap honest relays at each dip, and waste what they had been sent.
The price, in virtual time, for 20 MB at 25 Mbit/s, which need 6.7 s: three relays of seven that slow to a drip just before their end make that 19.6 s.

On real processes, with 16 relays and builders that send 25 Mbit/s, a batch of 59 MB was dealt in 24 to 26 s. Its own bytes need 19 s, and all of its pieces 38 s. Nine relays ran, and the other seven were sent under a fifth of their pieces meanwhile.

## Several batches at once

A stream now carries any number of requests, which the relay answers in order. A builder tries up to 256 batches at once, or 16 MB of them ([at first 64](bugs/bug-2243-dealing-holds-the-history-in-memory.md)), and counts them as dealt in order.
Only the oldest is tried again while relays are away, so an outage costs no more than it did.

## What it costs, and what is left

- The other half of a group get their pieces of a long deal later. A piece that has not begun to leave 15 s after its deal is left to mending. Until then the batch survives the loss of fewer relays.
- A deal that fills a thin line holds up the builder's votes and proposals. In the run above no block was decided for those 26 s. Nothing gives the engine's streams a better share.
- A relay syncs one piece at a time. If half of a group take longer over a sync than the block interval, `final` still falls behind.
- A withdrawal asks every relay at once, so on a thin line into the builder it takes the time of all the pieces.
- Calls for a notice still end after 45 s, and begin again from nothing. A builder waits 2.25 s for its relays' part of a notice that another builder lacks. A link's write has 30 s.
