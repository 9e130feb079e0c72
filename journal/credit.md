# Credit

**Problem.** The [first gate](admission.md) estimated demand with thirteen rules. One relay that lied in pulses had it accept 167% of the rating,
six steady liars of 64 had 5.8% refused, and it shed an honest relay's acknowledged items for good. It knew nothing of shards.

**The rule now.** A relay's credit is the demand that others have had time to hear, cut at a max-min level, plus a part of a spare. Whatever is
accepted beyond 112% is a debt, paid from the spare and then from the level. Other origins are held to their credit, and their excess is deferred.

All figures are **from a model of gates alone** (`experiments/admission`): the real gates, Poisson arrivals, random rings, 0.7 ticks a hop, and no proofs, links or CPU.
Each is one seed. From 1,000 relays up, gates share a dozen or so ledgers.

## The race

64 relays, 500 items/s. Accepted is the least and most in 10 s of the overload. Refused is in the 10 s from six ticks after it, or at rated load.

| accepted / refused, % | first gate | strict lease | **credit** |
| --- | --- | --- | --- |
| rated | 0 | 0.04 | 0 |
| 80% of the rating moves to a tenth of the relays | 1.7 | 7.4 | 0.06 |
| three times | 104-109 / 0 | 104-109 / 0.7 | 111-112 / 0 |
| a jump to ten times | 108 / 0 | 84-109 / 0 | 111-112 / 0 |
| a spike of 3 s | 0 | 1.9 | 0 |
| a hot spot on a tenth | 107-109 / 0 | 115-123 / 1.8 | 110-112 / 0 |
| waves of 3, with 4 ticks at 1.1 | 138-165 / 0.1 | 102-125 / 2.7 | 104-118 / 0 |
| waves of 3, with 5 ticks at 1 | 154-179 / 0 | 102-125 / 3.7 | 106-**127** / 0 |
| waves of 10, with 5 ticks at 1 | 222-315 / 0 | 88-126 / 1.6 | 95-114 / 0.02 |
| waves of 10, with 5 ticks at 0.5 | 219-310 / 0 | 53-125 / 3.2 | **86**-110 / 0 |
| three times, and half are paused for 8 s | 97-141 / 0 | 81-103 / 5.8 | 100-113 / 0.02 |
| a tenth lie, with one item a tick | 2.9 | 12 | 0 |
| a tenth lie, with a share of real items | 2.9 | 12 | 0.2 |
| a tenth flood | 2.3 | 81 | 1.8 |

The first gate ran without its shedding, and the lease has no flood control at all. The lease was told the network's lag.

| credit, 20,000 items/s | 4,000 relays | 16 shards of 250 | the same, with fixed parts |
| --- | --- | --- | --- |
| rated | 0 | 0.05 | 0.07 |
| ten times | 111 / 0.02 | 111 / 0.04 | |
| a hot spot on a tenth | 110-112 / 0.05 | 110-111 / 0.06, **12 of them `over_rating`** | |
| a third die and return | 0.04 | 0.06 | |
| waves of 3, with 5 ticks at 1 | 111-**130** / 0.02 | 111-**131** / 0.1 | |
| 80% moves to a tenth of the relays | **2.6** | **1.1** | |
| three times, all in 4 shards | | 112 | **28** |
| 0.7 everywhere, and twice the rating in 2 shards | | 113 | **75** |
| three times, in 4 other shards every 5 s | | **150-155** | 111-116 |
| a tenth flood: refused, and MB/s of bodies carried | 0, 6.8 | 0.01, 0.6 | |
| a tenth fill old rows too | 0.3, 7.8 | 0.6, 1.2 | |

No honest segment was deferred in these, nor after half the relays of one mesh were cut off for 15 s. The bytes leave out a segment that is fetched and then deferred.

## Options that lost

- **A strict lease** keeps 125% almost by construction, but has nothing left to lend when an overload ends.
- **A plain token bucket** must be deep to ride out chance, and a crest spends its depth and its margin of rate together: 132 to 152% in waves at 4,000 relays.
  Topping it up only by what the relay was *not asked for* brought waves of 10 to 116%.
- **Believing refusals only from an origin that used half its credit** needs the others to know that credit, and at small ratings one item is half of it.
  A multiple of what was carried needs nothing, and bounds stale news too.
- **Counting a debt by arrival** took every delay for a lull and then a burst: 82% accepted with half the relays delayed. It goes by rows.
- **Making up for troughs** raised the least of those waves from 83 to 85%, and the most of others from 124 to 128%.
- **A smaller spare** kept all waves that we tried within 122% at 1,000 relays, and refused 0.11 to 0.22% afterwards. The margins that we chose favour small networks, where three refusals fail a run.

## What can't be had together

- **Waves, and the end of refusals.** Until its sixth tick a trough looks like an overload's end. By then gates must be open enough to refuse under 0.1%, which takes
  three to five ticks of the rating in spare and margins at 4,000 relays. If the crest comes just then, all of that is spent before anyone hears, and 125% leaves 2.6 over the target.
  A lower target would make room, but then a window in which most relays die falls under 90%.
- **Moved load, and the lines.** A relay can't tell load that has moved to it from load that has come to everyone. Letting each of 4,000 take eight shares for the
  four ticks of news would let in 32 ticks of the rating.
- **Small ratings.** At 10 items/s, twice the rating is under three deviations of two rows. We err towards accepting. Of 400 long overloads each at 10, 20, 40 and 100 items/s, none had a late refusal,
  and **283, 200, 93 and 1 passed 125%**.
- **Everyone returns at once.** Nobody has heard any demand, so a busy relay can't tell its own skew from a tenfold overload. It resumes at what it used to carry.

## Not solved

- Of 4,000 random overloads at 200 items/s, on 1 to 32 relays with faults and on seeds not used for tuning, 3 had late refusals, 6 passed 125% and 2 fell under 90%. In earlier batches most had a fault on 80% of the relays or more.
- In the simulator, 4 of about 1,900 fresh scenarios of the random search broke promise 5: seeds 910368, 911189, 920087 and 920219 of the basic family. Their causes have not been traced.
- An overload that moves among shards finds each one calm. A builder's report should say that the *network* was overloaded lately, so that idle shards keep only the smaller spare.
- Liars who carry two thirds of what they claim still take the other third from an overload's honest relays.
- The package is three times the size that we set out to write, and several of its figures come from this race, not from an argument.

## Wrong guesses

- *The model has the faults that matter.* The simulator's random search found two that it hadn't, in 1,300 seeds. A restarted relay may name its segments two rows ahead from then on, and
  they were thrown away as news. And its first segment holds several ticks' items, which looked like a surge.
- *A deferred origin gets back in line by itself.* Its newest segment is always a stub, so it always has one deferred. It now leaves the line when it can pay.
- *Whatever was carried is everyone's debt.* One flooder of 64, living off the reserve, had 19% of honest items refused.
- *With one shard, parts change nothing.* The part followed the demand, and a lone relay sat at 125% for good.
- *Silence means that the others are dead.* When every relay is delayed, each then takes the whole rating. A node that nobody echoes doesn't believe it.
