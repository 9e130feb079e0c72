# Bug 420: returning relays swamp the slow builders

**Found** by [all of `sharded-faults`](../results/simulated-sharded-faults-fast-1.json), with `--simulate --target fast --machines 160 --cores 8`.
Four builders and 1,333 relays start at 37 s. Then 6,941 pairs were late and 71 never covered, nearly all at builder 23. The p99 was 3.01 ticks.
[One run on real machines](../full-size-third-time.md) had 1 late pair, and its p99 rose to 3.9 ticks at the return.

**We first guessed wrong:** that builder 23 had restarted, and was ready too soon. It had never stopped. It is a builder whose host steals 30% of its time.

**Cause.** Work for the returning relays took the mean builder's loop from 140 to 600 ms of CPU a second, and a slow machine has no more than about 500. All of it came at once, and none of it was the items':

- Each relay searched for its old stories, and got their evidence: about 17 MB from each builder.
- Each sent a search in every tick for the items that it took blind, and each search was three steps at every builder. On real machines that was 105 of the loops' 570 s, and 38 of those went on one quadratic scan.
- Each pulled its secrets through both of the builders that it links to at its start.

**Fixed** by spreading and sharing that work. These are simulated at full size, one run each. A *heat* has 19 s of load, with the nodes away from 2 to 11 s.

| change, on top of those above | run | p99 | worst, ticks | `unconfirmed` |
| --- | --- | --- | --- | --- |
| none | heat | 3.13 | 5.89 | 3.0% |
| builders join the searches that they send each other, and a starting builder waits to be level with the others; also [the rescue](../worst-pairs.md) | heat | 2.91 | 5.18 | 2.8% |
| [paced beats](../worst-pairs.md) | heat | 2.83 | 5.29 | 2.6% |
| the same | whole | 2.86 | **never** | 0.6% |
| relays take turns to search for stories that no client has asked about, and pull their secrets through one builder first | to 46 s | **2.24** | 4.96 | 0.04% |
| not kept: [stand-ins keep the feeds](../results/late-handover.patch) of a builder that is catching up or shedding | to 46 s | 2.22 | 5.08 | 0.03% |

The last kept row also has [hasty searches](../../docs/protocol/finality.md), which were another change. Changes in one row were not raced apart, but the loops' counts tell them apart.
Joining took a builder's steps for searches from 5,000 to 1,100 a second. The turns took the searches' peak from 300 to 70 ms a second. The single pull took 2,400 pulls at a builder to 1,500.

[The whole scenario](../results/simulated-sharded-faults-fast-2.json) then passed at 8a60a6c, with a p99 of 2.19 and a worst pair of 5.11.

The heat hid the largest cause, since few of its items were included while their relays were away.

The wrong guess did find a fault. A builder went by its feeds alone, and feeds that restart with it hold nothing, so it could be ready 0.2 s after its start. We found no scenario in which that broke a promise.

**Limits.** The simulator's clients don't make a relay that has kept its disk search, and real ones do, so the turns will gain less on real machines.
The simulator also charges the loop for each byte of evidence, which a real loop only hands over. We left that price as it was.

**Tests.** `slow/returning-relays-swamp-a-slow-builder` had a p99 of 2.63 before, for a bound of 2.5, and has 2.16 now. It never had a late pair: only the full size did. Each change also has a Go test.
