# Builders deal pieces in turns

**Turns were withdrawn. Every builder deals each batch again, so it still goes out 80 times over.** Spreading and mending, below, stay. The code of turns is at e399714, and ran until 4cefad0.

A reviewer found, by reading, two failures that lose a final batch with turns and not without. In both, every builder then loses its disk.

1. Only half of one honest builder's relays keep their disks. The 19 batches in 40 for which that builder stood by are gone.
2. No relay loses its disk, but those on duty are hostile, paused, or have a group that hostile relays spoil. One spoilt deal and 13 hostile words make the batch final, so nobody else deals it.

The first is the fault model's own row. Our mistake was to read "one honest builder's pieces" as "of that batch", and to call the difference slack. The gain was 0.03 core at a builder, by arithmetic.
Not tried: those that stand by could deal after `final`, which would spread the same bytes over a whole interval. No cut in the bytes fits the row.

The rest is the reasoning as it stood.

## The problem

Each of 40 builders cut each batch for its own 100 relays, of which any half rebuild it. So a batch went out 80 times over, and all at the moment that it was decided.
On 128 real machines that was 24.9 GB of the 37.8 that the chain sent, and 0.05 to 0.06 core at each builder ([collapse.md](collapse.md)). Every relay synced a piece of 1.3 MB at that moment.

The fault model asks this: a final batch survives the loss of all builders' disks, if the heads and half of one honest builder's pieces survive. Under a third of the builders may be hostile, and a tenth of the relays, at any seats.

## Options

The factors are arithmetic, for 4,000 relays and 40 builders.

| option | times over | verdict |
| --- | --- | --- |
| Every builder deals. | 80 | As it was. |
| 14 builders deal, in turns. | 28 | 13 may be hostile, and 51 hostile relays spoil the last one's group. Any one that is down delays `final`. |
| **21 deal, in turns; the rest stand by.** | **42** | **Chosen.** |
| Send only half of a group their pieces, and a few spare. | about 48 | Half of those would rebuild nothing. |
| Two builders share 200 relays, and each sends half of the pieces. | 40 | Both must still cut the whole batch, to check each other's pieces, and keep twice the connections. |
| A code over the builders as well: each deals a seventh of the batch. | 11 | Seven honest builders' pieces must survive, where the model says one. `final` would need 20 builders' word, not 14. |
| One code over all relays. | 2 to 4 | The floor. A builder must hear from relays to which it has no connection, a head must bind the code, and the model's row would change. |

So within that row the cut is a half. The last two are worth a new row, at 100,000 items/s above all.

## Why it stays within the model

1. **The rule for `final` is the same.** A builder counts pledges only up to what it has dealt itself, or what 14 other builders take as witnessed. The first honest builder to take a batch as witnessed has therefore dealt it. Turns decide only who tries first.
2. **Hostile builders and relays can't spoil every deal on duty.** A group of 100 is spoilt by 51 relays, so 400 spoil seven. With 13 hostile builders that leaves one of 21. `OnDuty` does this sum for any size.
3. **Hostile builders can't choose their turns.** The order is that of the proposers, which follows from the height and the seats alone.
4. **They can delay `final` by a bounded time.** If under 14 of those on duty deal, the others begin, a tick apart, after a fifth of the interval and 6 ticks. With all 13 on duty and silent it takes six more, the last of which begins after 7.5 s at 10 s blocks. With 13 out at random, more than seven are on duty for about a third of the blocks.
5. **Lateness adds no more work than there was.** While the jury is away nothing is witnessed, so every builder deals, as before.

What is given up is slack beyond the row. Before, half of *any* honest builder's relays had every batch; now they have about half of the batches, for twice as long. If honest builders on duty are down as well as 13 hostile, a final batch may have few honest groups, and at least one.
With 8 builders or fewer, all still deal.

A builder with an empty disk now lacks its own pieces at some heights. At first it took such a batch for lost, since a quorum did lack it for the moment. It now goes on asking the other builders for the 10 s that its own relays would have had.

## Spreading

A deal's pieces leave at even gaps, over a fifth of the interval for a rated batch: 65 MB/s for 2 s, where it was as fast as the line would go. A small batch is not held up.
`final` waits for the last piece to leave, so with 10 s blocks it comes up to 2 s after the cut, beside pledges that take 1.2 s anyway. To spread over the whole interval would have added 5 to 10 s.
To send half at once and the rest slowly would keep `final` early, but a batch could then be final with no piece to spare.

## Mending

One relay that reconnected made its builder cut every batch that relays keep again, at 0.24 s each, only to compare seals. So did the look every 30 s, for one batch. A builder now remembers each cut's label, and cuts again only for a relay that lacks its piece.

## Not measured

The gain on real machines. By arithmetic a builder's 0.06 core falls to 0.03, and a relay's mean bytes and syncs for pieces by 47%. A relay's worst 10 s are unchanged, since a piece is as large as before.
Turns have run on 13 whole builders in virtual time, with four down and then every disk wiped. The simulator counts only the deals of those on duty.
