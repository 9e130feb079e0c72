# Credit

**Problem.** The [first gate](admission.md) estimated demand with thirteen rules. One relay that lied in pulses had it accept 167% of the rating,
six steady liars of 64 had 5.8% refused, and it shed an honest relay's acknowledged items for good. It knew nothing of shards.

The second, `forecast`, gave each shard a part of the rating and each relay credit within it. It failed 37 of 8,000 scenarios of the random search, and refused 0.38% in
`sharded-faults.toml`. Each shard judged its own part, so chance looked like an overload, and an overload that moved found every shard calm.

**The rule now.** There is one budget, for the last 10 s and all shards. Each row is charged once: as its segments tell it, or at the origins' leases while it is on its way.
A max-min level steers that sum to 110%, and the spare is what it leaves of 125%. With shards, builders work out both and report them. Other origins are held to their leases, and their excess is deferred.

That is nearer to a construction than before, but it is not a proof. A lease is an expectation, since gates keep margins for chance, and those add up when thousands of them are pressed at once.

Unless they name a scenario or the search, figures are **from a model of gates alone** (`experiments/admission`): the real gates, Poisson arrivals, random rings, 0.7 ticks a hop, and no proofs, links or CPU.
Each is one seed. From 1,000 relays up, gates share a dozen or so ledgers. Both losers are kept there.

## The first race

64 relays, 500 items/s. Accepted is the least and most in 10 s of the overload. Refused is in the 10 s from six ticks after it, or at rated load.

| accepted / refused, % | first gate | strict lease | forecast |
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

## The second race

| accepted / refused, % | 64 relays: forecast | **budget** | 16 shards of 250: forecast | **budget** |
| --- | --- | --- | --- | --- |
| rated | 0 | 0 | 0.05 | 0 |
| 80% of the rating moves to a tenth of the relays | 0.06 | 0 | **1.1** | **0.7** |
| three times | 111-112 / 0 | 108-111 / 0 | 112 / 0.03 | 108-111 / 0.02 |
| a hot spot on a tenth | 110-112 / 0 | 106-111 / 0 | 110-111 / 0.06, **12 `over_rating`** | 108-110 / 0.02 |
| waves of 3, with 4 ticks at 1.1 | 104-118 / 0 | 97-119 / 0 | 110-**128** / **0.2** | 105-**126** / 0.02 |
| waves of 3, with 5 ticks at 1 | 106-**127** / 0 | 96-120 / 0 | 111-**131** / 0.1 | 101-125 / 0.02 |
| waves of 10, with 5 ticks at 1 | 95-114 / 0.02 | 93-118 / 0 | 95-117 / 0.03 | 93-119 / 0.02 |
| waves of 10, with 5 ticks at 0.5 | **86**-109 / 0 | **85**-115 / 0 | **83**-107 / 0.01 | **85**-112 / 0 |
| three times, and half are paused | 100-113 / 0 | 105-117 / 0 | 114-**144** / 0.03 | 103-**132** / 0.01 |
| three times, and half are delayed | 109-119 / 0 | 99-112 / 0 | 109-120 / 0.06, **73 `over_rating`** | 98-**126** / 0.01 |
| a tenth flood | 1.8 | 0 | 0.01 | 0 |
| three times, in 4 other shards every 5 s | | | **150-155** | 93-99 |

In one mesh of 4,000, waves of 3 are accepted at **132%**, against 130% before.

| of 2,000 long overloads on 1 to 32 relays, with faults | 10 items/s | 20 | 40 | 100 | 200 |
| --- | --- | --- | --- | --- | --- |
| over 125%: forecast | 1,545 | 1,192 | 738 | 5 | 0 |
| over 125%: budget | 1,268 | 754 | 176 | 4 | 1 |
| late refusals, under 90%: forecast | 0, 2 | 0, 6 | 0, 2 | 1, 1 | 0, 0 |
| late refusals, under 90%: budget | 1, 8 | 1, 6 | 1, 4 | 0, 1 | 0, 0 |

In the simulator, `sharded-faults.toml` on 128 machines refuses 0.001%. In a sharded overload, refusals for want of credit now say `over_rating`.
Of 15,000 scenarios of the search on seeds that had never been run (2,010,000 to 2,017,499, basic and harsh), 14 failed: 6 with late refusals, 3 under 90% (89.3 at worst),
2 over 125% (130 at worst), 1 with refusals at rated load in shards, and 2 on promise 3.

## Options that lost

- **A strict lease** keeps 125% almost by construction, but has nothing left to lend when an overload ends.
- **A plain token bucket** must be deep to ride out chance, and a crest spends its depth and its margin of rate together: 132 to 152% in waves at 4,000 relays.
  Topping it up only by what the relay was *not asked for* brought waves of 10 to 116%.
- **Believing refusals only from an origin that used half its credit** needs the others to know that credit, and at small ratings one item is half of it.
  A multiple of what was carried needs nothing, and bounds stale news too.
- **Counting a debt by arrival** took every delay for a lull and then a burst: 82% accepted with half the relays delayed. It goes by rows.
- **Making up for troughs** raised the least of those waves from 83 to 85%, and the most of others from 124 to 128%.
- **A smaller spare** kept all waves that we tried within 122% at 1,000 relays, and refused 0.11 to 0.22% afterwards. The margins that we chose favour small networks, where three refusals fail a run.
- **Refusing nearly everything while in debt** (a floor of 10%, not 50%, and twice as fast) took long overloads at 40 items/s from 59 in 1,000 over 125% to 545. Demand travels in segments, so a shut gate silences the news that keeps it shut.
- **Repaying a crest's whole debt** held waves in shards to 126%, and put 25 of 1,200 small overloads under 90%, against 4. **Repaying less of every debt** let waves reach 132 to 136%. Now a crest may keep only what a real trough left unused.
- **Ignoring a tenth's refusals** at small ratings, with a stricter test of chance, cut late refusals from 18 to 3 in 2,900, but let three times the rating in at 147% on 40 relays. Cutting them to the next largest claim does as much.
- **Waiting a tick longer before a gate follows its own demand** changed nothing at 64 relays, and was no better at 4,000.

## What we thought couldn't be had together

None of these is impossible, as far as we can show. The first two were wrong: they assume that a relay answers at once, and it may [make a client wait](waiting.md) and [ask a builder](asking.md), which keeps waves within 122%
and refuses nothing when load moves. The other three are limits of a gate that needs a verdict before it refuses. A rival with an exact count at one builder passed all 31 known seeds of the third and fourth kinds, and lost overall.
The arguments stand as we wrote them, and the figures in this file are from before that.

- **Waves, and the end of refusals.** Until its sixth tick a trough looks like an overload's end. By then gates must be open enough to refuse under 0.1%, which takes
  three to five ticks of the rating in spare and margins at 4,000 relays. If the crest comes just then, all of that is spent before anyone hears, and 125% leaves 3 over the target.
  A lower target would make room, but then a window in which most relays die falls under 90%.
- **Moved load, and the lines.** A relay can't tell load that has moved to it from load that has come to everyone. Letting each of 4,000 take eight shares for the
  four ticks of news would let in 32 ticks of the rating.
- **Small ratings.** Only about three rows are both heard and young enough to show that an overload hasn't ended. At 10 items/s they hold 16 items at the rating, 22 at 1.5 times and 30 at twice:
  1.5 and 3 deviations more. A gate that shuts in half the ticks of the first overload shuts in one tick of 15 after it, and one refusal fails a run. We err towards accepting.
  With a long run of excess and a debt behind it, two deviations will do, which is what helped at 20 and 40.
- **The rating, and a trickle more.** A hostile relay that adds an item every 3 s to a load of just the rating makes an overload without end. At 10 items/s that is 103 items in a window against 100,
  a third of a deviation, and honest nodes can't tell whose they are. Yet one window in 150 has over 125 by chance, and must then be refused in one case and not in the other.
  A real overload that begins meanwhile has no first 5 s, either. We repay its first burst at once, up to 4 ticks' worth, in case.
- **Everyone returns at once.** Nobody has heard any demand, so a busy relay can't tell its own skew from a tenfold overload. It resumes at what it used to carry, unless a builder that hears the others says that they are calm.

## Not solved

- The bold figures of the second race, and the search's failures.
- `busy-again.toml` refused 6% until items [waited](waiting.md): 40 idle relays leap to seven times their share, and the lines' spare is six.
- When every link is delayed at once in a tenfold overload, silence looks like its end for three ticks: 149% in seed 2000898 of the basic family, and 146% with `forecast`.
- Demand that travelled in beats would not fall silent when gates shut, and might halve the misses at small ratings. In the model it took off [only a quarter](asking.md#small-ratings-are-not-short-of-news).
- Liars who carry two thirds of what they claim still take the other third from an overload's honest relays.
- The package has 970 lines, where we set out to write 250, and several of its figures come from these races, not from an argument.

## Wrong guesses

- *The model has the faults that matter.* The simulator's random search found two that it hadn't, in 1,300 seeds. A restarted relay may name its segments two rows ahead from then on, and
  they were thrown away as news. And its first segment holds several ticks' items, which looked like a surge.
- *A deferred origin gets back in line by itself.* Its newest segment is always a stub, so it always has one deferred. It now leaves the line when it can pay.
- *Whatever was carried is everyone's debt.* One flooder of 64, living off the reserve, had 19% of honest items refused.
- *With one shard, parts change nothing.* The part followed the demand, and a lone relay sat at 125% for good.
- *Silence means that the others are dead.* When every relay is delayed, each then takes the whole rating. A node that nobody echoes doesn't believe it.
- *A segment's items are its origin's demand.* A restarted relay's first segments are its log, and looked like a surge that everyone then repaid. A segment now declares what was offered in its own tick.
- *Four and a half deviations are rare.* Not for 60 items, whose tail is longer: a regression seed had one. The test is now on the count's root.
- *Load can't be in two places.* When it moves it is heard of in both for a tick, and that ended the calm just when the spare was needed.

## Why the 125% holds

This is the wording of docs/guarantees.md at e9d4227.

*It rests on* one budget for the whole network ([`credit.Budget`](../internal/mempool/credit/budget.go)). Each row of the last 10 s is charged once: as proven segments tell it, or at the origins'
leases while it is on its way. The level steers that sum to 110% of the rating, and the spare, which is all that relays may take unheard, is what the sum and the leases leave of 125%.
Relays [borrow](asking.md) half of it from their builders, as they need it.
Only the last 4 rows can show an overload, and so refusals end within 6 ticks.
The spare has a floor of 300 items, so under a rating of about 600 items/s the 125% rests on trials and not on this sum. About one random scenario in 1,500 [misses this promise](past-runs.md#random-scenarios).
