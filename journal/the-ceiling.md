# The ceiling, and an origin whose load leaps

**The problem.** A segment held 160 items at the rated load, and 1,024 at most. That capped a relay at 2,048 items a second, and a bundle at 125 on a devnet.
Ledgers also counted as nothing a segment of over twice its origin's known rate. So they took a bundle, or a load that rose fast, for a flood, and could defer it.

**The ceiling is in the proof's relation,** so it can't change under a running network. It is now a field of the genesis file, and part of the ID only if it is there. Message sizes and an export's room follow it.

**The missing invariant:** a gate accepts nothing that other nodes' accounts of its relay would not pay for. A relay now keeps that account of itself. An origin's savings have room for a bundle, and what they pay for counts as demand.

All runs are simulated, with one seed.

| try | result |
| --- | --- |
| Believe all that savings pay for | `hostile.toml` refused 25% of honest items. A flood's first segment raised its rate, which paid for the next. |
| And strike out the leaps of an origin that then overdraws | 0.4%. Kept. |
| Let single items fill a ceiling that is above the whole rating | One relay took 900 more items as an overload began, in `seed-5300571`. Submissions are held to the old bound; only bundles use the rest. |
| Savings for bundles apart, which only a leap may spend | No gain against floods (3.9% both ways), and nodes disagreed on what is a leap, so an honest segment was deferred. Dropped. |

A quarter of `large.toml`, for 24 s and on ample machines, keeps the five promises and refuses nothing after its first 10 s. It misses three bounds:
the wait's p99 is 3.08 ticks for 3, `logged` 585 ms for 500, and `replicated` 1,826 ms for 1,750. Its gateways start from nothing, and wait some seconds for credit. The full size has not been run.

## What it costs against floods

This is `sharded-hostile.toml` at an eighth of its size, whose old ceiling is 1,024. The bound is 3%.

| | refused in 26 s | in 60 s |
| --- | --- | --- |
| before | 0.2% | 1.7%, and 3.0% a few commits later |
| as it ships: the old savings and ceiling | | 2.8% |
| the new savings, and the old ceiling | 3.5% | |
| the new savings, and a ceiling of 1,562 | 0.8% | 4.6% |

So these runs are noisy. Both new ones of 60 s also had 0.18% of requests `unconfirmed` outside repair, where the bound is 0.1%, and neither old one did.
The two figures for 26 s in the last rows had the savings apart. With the old rule on leaps and all else new, 36 s gave 3.0% against 3.9%, so that rule is not the whole cause. The rest was not found.
A heat at full size, with a ceiling of 2,500, was stopped unfinished after thirteen minutes.

So `tidewater genesis` leaves the old ceiling and the old savings to a network of over 300 relays, unless it has shards and more than the rated load.
**At the rated load on 4,000 relays, a relay is therefore still held to 320 items a second, and a quiet one to bundles of about 100.** Hostile relays at 100,000 items a second are untested, as is a gateway with several seats.

**That exception never applied, and is gone.** Both callers chose the ceiling before they had listed the relays. So every new network had the high ceiling, and so did the lab's, from the day that it was written. [Builders under siege](builders-under-siege.md) has what that cost, and the cure.

## On real processes one flooder still passed for bundles

`hostile.toml` refused 0.4% in the simulator, and at most 1.5% on eight seeds. On real processes at 4cefad0 it refused 25%, and failed its `min_accepted`. We did not find why the two differ.
These are real runs of its first 28 s with the free prover, one each:

| try | refused |
| --- | --- |
| As it was | 20.7% |
| A leap that is deferred also counts as an overdraft | 22.8%. Dropped. |
| No leap is believed during an overload, since no gate then takes a bundle on loan | 13.7%. Kept. |

That is a part of a cure. The honest load there is the whole rating, and each overload that the flooder starts still costs refusals.

## The exception never applied

Both callers asked for the ceiling before they had listed the relays. So every new network had the high ceiling, whatever the section above says, and so did every run at the rated load.
The exception is deleted, and floods are held back by what their origins earn.
