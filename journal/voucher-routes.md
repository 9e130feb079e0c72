# How over a third of the builders' vouchers reach a relay in time

The routes are as below. [Their schedule has changed](closing-the-gap.md), and they now [reach one link further](bugs/bug-230-far-from-every-builder.md).

**Problem.** The default answer now waits until over a third of the builders have synced the item, and must come within 2 s. [Vouchers](vouchers.md) were made for another job:
they named a cell and not a segment, so a twin's would do; they came 3.2 ticks after the row closed; they came once; and they came only through the relay's own builder, which is hostile 3 times in 10.
The cure had to fit a relay's 1.9 MB/s, of which 1.44 was used, and a builder's two cores. And the network had just collapsed at full size because lateness made work.

## Arithmetic

At 4,000 relays and 40 builders there are about 3,400 segments in a tick. A voucher takes 21 bytes. A route fails if its relay or its builder is hostile: 37%.

| design | into a relay | at a builder | requests lost to 12 hostile builders |
| --- | --- | --- | --- |
| tags, through the relay's own builder | 1.5 KB/s | 0.14 MB/s in | 30% |
| one ML-DSA signature a tick over a tree of digests, spread by the mesh | 80 KB/s and 28 checks a second, for each batch in a tick | 8 MB/s out, likewise | none |
| tags, all sent to every builder | any | 5.6 MB/s in | by the routes chosen |
| tags, through a peer once they are late | little | grows just when it is short | the first of each relay, since asking takes a tick |
| tags, always through 2 or 4 peers | 5 or 9 KB/s | 0.4 or 0.7 MB/s in | 4% or 0.6% |
| **tags, always through every peer** | 13 KB/s | 1 MB/s in | 0.08% |

Signatures need no secrets, and we wanted them for that. But their cost is for each batch, and the table below shows that clients need at least two batches in a tick.
Pledges need the secrets anyway: see [secrets](secrets.md). Of a relay's 8 peers, 2 usually feed its own builder, which leaves 6 routes.

Messages cost more than bytes: 12 µs each, at either end. To pass on each batch as it came would take a relay about 72 messages in a tick. So a builder holds a segment's vouchers until they may be enough.

## What each part gains

Simulated, one run each: 1,000 relays, 10 builders, 5,000 items/s for 10 s, ample machines, the `rated` prover. Half of the 50,000 requests ask for `replicated`.
Times are the p99 of all answers, in ms, which is the p98 of those. Relays still left a builder for missing vouchers in these runs, and no batch went early.

| network | variant | p99 | `unconfirmed` |
| --- | --- | --- | --- |
| healthy | **as built:** 8 batches in a tick | 1,380 | 0 |
| | 1 batch in a tick | 1,669 | 309 |
| | 2 | 1,522 | 0 |
| | up to 100 | 1,356 | 0 |
| | a feed's own wait for the builder's next wake | 1,415 | 0 |
| | no route through peers | 1,384 | 0 |
| 3 builders withhold all vouchers | **as built** | 1,436 | 0 |
| | no route through peers | 1,492 | 4,428 |
| 3 builders spoil every tag | **as built** | 1,452 | 0 |
| | no second release, once they must be enough | 1,562 | 44 |
| 3 builders are killed | **as built** | 1,563 | 100 |
| | no route through peers | 1,532 | 2,513 |

The route through peers cost a healthy builder 0.017 core, and the worst relay 0.01 MB/s. With withholders it saved 0.3 core at each builder, since no relay went looking for another.

### The last 30 ms

On shared machines the tail is cut off at 1,750 ms, so each millisecond counts. Simulated, one run each: the same network for 12 s, on 32 machines of 8 cores as they come.

| batches | p50 of `replicated`, ms | `unconfirmed` | batches a second at 40 builders, by calculation |
| --- | --- | --- | --- |
| 8 in a tick | 1,258 | 1.72% | 620 |
| 16 | 1,240 | 1.41% | 1,250 |
| 33 | 1,226 | 1.20% | 2,600 |
| 8, and 2 early if they have any of the recipient's feeds | 1,253 | 1.66% | 780 |
| **8, and early once they have an eighth of its feeds** | 1,233 | 1.31% | 700 |

We had guessed that a builder's feeds' segments are all synced with its export. Stragglers come all the time, and used up the two early batches.
No schedule can gain more than another 10 ms. The rest is the relay's tick, the builder's tick, the sync and four links, and only aligned ticks will shorten that.

### At full size

One simulated run of 12 s, healthy, on ample machines: `replicated` took 1,001 ms at p50 and 1,452 at p99, and none was `unconfirmed`. The worst relay took in 1.69 MB/s, and the worst builder used 1.4 cores.
On real processes, with 1,000 relays and 10 builders, profiles put vouchers at about 0.025 of a builder's core, system calls apart. Most of that is cache misses in `courier.take`, and it grows with the builders.

## Asking again

A relay that restarts, or was cut off, needs vouchers for old segments. We weighed three ways.

- Builders repeat one old row in each tick. That doubles the bytes, and takes 2 minutes to go round when there is no chain.
- One tag covers a relay's whole column. The relay can check it only if it has every digest in it, and one twin's segment spoils it for good.
- **The relay asks, and its builder has a fixed budget:** 256 segments in a tick, shared among its feeds in turn. If every relay is late, builders make 40% more vouchers than usual, and no more.

## Wrong guesses

- We first let a relay ask about 4 segments in a tick. After a long cut its stories then took 15 to 25 s to say `replicated`. The builder's budget is what bounds the work, so a relay may now ask about 64.
- We cleared a builder's mark of a synced cell only when the cell was vacated. A clock that is set back also lets another segment take a cell. The mark is now cleared whenever a segment becomes live.
- We expected earlier vouchers to be harmless to the old rules for leaving a builder. Five regression scenarios failed, and three passed again once tries had replaced those rules.
  The other two, seeds 3049862 and 9010151, had passed by luck: before this change they failed on 9 and 11 of the seeds 1 to 12, by bugs 84 and 85.
