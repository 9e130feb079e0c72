# Refusing by what is delivered

**Problem.** With an overload and a shortage at once, relays went on accepting what no builder could take. We wrote twenty scenarios first ([their generator](results/shortages.py.txt)): starved builders, relays or both, thin lines at builders or relays, and slow disks, in one mesh and in two or four shards.
Nearly all have 2.8 times the rating for 25 s. All figures here are simulated, with one run for each seed.

The worst had every builder on a line that could carry an idle mesh, and not its 19 feeds. Three things were wrong.

1. **The builder never shed.** It counted only links that were heard, and only their last beats. A feed that pauses empties its link, a link with a long queue is silent, and a new link takes the queue for its route.
2. **Its budget took late news for the overload's end,** so 153% of the rating was accepted.
3. **No relay refused.** Its window needs late receipts from a builder that it still hears, and peers that lack its segments too.

## What we did

- A builder remembers its feeds' waits for 4 ticks, and counts other builders' overdue beats (`peers/downlink.go`). With a full line it sheds feeds, keeps its level as under a delay, and takes the feeds back up to 40 ticks later. Waits that a want of cores or a stall explains are left to the older rules; that is a precaution, which changed no run that we compared.
- Its beats to feeds say `shedding`, and a relay passes that on to its peers. No encoding changed.
- A relay takes nothing while a segment of its own has lacked vouchers for 3.5 ticks, *and* two thirds of the builders that it hears of are short (`ingress/arrears.go`). The vouchers can't be forged, and the word tells a shortage from a cut.

| seed 1 | | p99, ticks | pairs never covered | late, of the shortage's pairs | `unconfirmed` | accepted |
| --- | --- | --- | --- | --- | --- | --- |
| 2 shards, all builders at 25 Mbit/s | before | infinite | 3,160 | 73% | 42% | 56,239 |
| | no shedding | 22.5 | 1,480 | 71% | 37% | 52,631 |
| | no refusing | 6.2 | 0 | 2.0% | 7.0% | 45,305 |
| | **both** | **3.9** | **0** | **under 1%** | **4.3%** | 41,990 |
| one mesh, all at 17 Mbit/s | before | 27.9 | 815 | 78% | 29% | 35,468 |
| | no shedding | 28.8 | 706 | 80% | 27% | 34,348 |
| | no refusing | 9.7 | 0 | 9.7% | 7.2% | 35,468 |
| | **both** | **3.3** | **0** | **under 1%** | **2.9%** | 30,211 |
| 4 shards, all at 35 Mbit/s | before; now | 17.2; 3.8 | 1,010; 0 | 73%; under 1% | 53%; 4.3% | 65,328; 43,000 |
| 2 shards, 4 builders of 7 thin | before; now | 9.6; 5.1 | 0; 0 | 22%; under 1% | 0.02%; 0 | 44,666; 44,642 |
| the first, for 60 s at 90% of a rating of 500 | before; now | 10.1; 5.9 | 0; 0 | 37%; **1.1%** | 69%; 11% | 33,624; 30,428 |
| 4 shards, 10 builders on one core | before; now | 32.3; **11.5** | 2,722; 3 | 88%; **61%** | 43%; 6.3% | 56,855; 23,114 |

On seeds 1 to 4 the first case keeps the shortage's terms every time. **The one mesh does on two,** and has 8 and 9% late on the others, one with 18 pairs never covered. The case with 4 thin builders does on three, and has 2% late on the fourth.
The refusals rest on the builders' word, so on a thin line they do nothing without the shedding. In the first three cases nearly every `unconfirmed` answer that is left is from the shortage's first seconds.
Once the downlink is full, an overdue beat also counts as a full uplink. In `builders-on-thin-uplinks`, seeds 1 to 4, the pairs never covered went from 62 to 7 by the shedding, and to none by that. The late ones went from 76 to 68.

**Cost.** After a full line a builder has few feeds for up to 20 s more, and the p99 is about 3 ticks meanwhile. A shortage that outlasts that gets a burst of late pairs at each return. Refusals can go on for 2 s after a shortage.

## What failed

| trial, on the first scenario unless it says otherwise | result |
| --- | --- |
| Each builder says in its vouchers, under their tags, that most segments reach it 3 ticks late. Relays refuse while a third do. [The patch](results/behind-in-vouchers.patch) | No liar can forge it, and with the shedding it did as well on thin lines. But starved builders send no vouchers: on one core the p99 stayed at 32. |
| That, with no shedding | p99 12.3. With two items a second accepted, the median wait was still 6 ticks: proofs fill the line, and not items. |
| Shedding by the segments' age alone | p99 8.9. Fewer feeds make segments older, so the builder never took them back. |
| Shedding by how long each proof takes after its offer | It hardly ever showed. |
| Builders count who sheds, and tell their feeds once a third do | The others' beats wait in the very queue, so the word came 2 s late, or never. |
| The refusals also close the window | No better, and 5 to 10% less was accepted. |
| No tries while the builders are short | On one core, 4,283 late pairs for 12,553. Not kept: a relay's hostile builder and peers could then stop its only way round them. |
| A builder whose uplink is muted says `shedding` too | No gain. And under a delay of 2.5 s, which counts as a cut, 60% were refused. |
| A relay's own want of CPU stands for the builders' word | `unconfirmed` fell by a tenth at best, and refusals outlasted two more overloads. |

## What is left

- **Builders that are starved that far** spend 13 s on what came in the first three, though nothing more is accepted. With those first seconds, which the table leaves out, 2,929 pairs were not covered before their inclusion, against 6,546. That is [bug 73](bugs/bug-73-builders-behind-under-attack.md). What takes their core was not traced.
- **Starved relays, and relays on thin lines,** are as before: 1 to 3.5% `unconfirmed`, and in one mesh 2 to 13% late.
- **A thin uplink alone, or a slow disk,** makes no builder say that it is short. With syncs of 600 ms, 18% of the requests end `unconfirmed`. Their items are on time, so a refusal would serve no client.
- **One mesh with lines of 20 Mbit/s** has a few hundred late pairs, and the audit calls that no shortage. A builder that took only its first step of shedding by the segments' age had 9.
- Only [one run](reviews/review-of-refusals-returns-and-closed-ports.md) was on real processes. Lines that lose packets may look full.

## A test that asked for the opposite

`short-lives-come-while-builders-lag` gave every builder 6 Mbit/s, and asked that no item expire, and that the long-lived ones be accepted. Relays now refuse 77% there, as they must when they can't deliver.
`nothing-expires-while-builders-lag` has that network and the first demand, and allows no refusal after the shortage. `long-lives-are-taken-while-builders-lag` has the second demand, with a delay in place of the line.
The first no longer needs [the rule on short lives](bugs/bug-960-short-lives-are-taken-while-builders-lag.md), and the second caps its expiries so that it does.

**Tests.** `an-overload-on-thin-lines` and `an-overload-on-thin-lines-in-one-mesh` fail without either half. `a-short-builder-and-a-liar-shut-no-relay` guards against needless refusals.
