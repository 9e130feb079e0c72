# The second design

**Problem.** Review broke promises 3 and 5 with one hostile relay, stopped inclusion with three, and found a starved
network accepting what it could not deliver. Liveness rested on about a hundred tuned rules. And a relay cost 8.3 MB/s,
because it carried everything and folded every peer.

This page is the design as it was written down before it was built, so that it could be attacked. What building it
changed is at the end.

## Shards

A row belongs to a shard: it is named (tick, shard), and its columns are that shard's seats. A relay's set has one
shard's rows, and a builder's has all, under one proof. Joining shards rehashes no row, and there is no second code path.

## Why an item arrives: two ways, one of them short

1. **Through the mesh,** as before. A relay *subscribes*, in its beats, to `fan_in` healthy peers, nearest first. The others are
   standbys, and one is woken as soon as an input is quiet or behind. An ailing link is replaced by dialling only when it is dead,
   or when the relay has fewer than four healthy ones. Nobody is hung up on for being slow.
2. **Through a builder.** Every relay dials a builder (two, where there is room), and the next on its list if that one fails. Builders
   tell each other which cells they hold. One that still lacks a cell three ticks into its row asks a builder that has it, which proves just
   those cells, and offers that small set like any peer. So promise 3 needs no honest relay but the origin.

Builders' turns, needs, mainstays and the choice of feeds by set cover all go.

## Offers that fit a budget

Prints become hints. An offer has a fixed budget of bytes (4 KB in shards, else 32). It gives prints for known equivocators, then for the youngest
rows while the budget lasts; for other cells the receiver assumes its own version, and if the root then fails it pulls those cells from that peer. A relay's
fold rewrites only as many rows as an offer can name, youngest first and then those that have waited longest. A new link's set is described over as
many ticks as it takes, with no proof until it is whole. Only a builder's first offer on a link may pass the budget.

## Fetching

- Limits belong to a roster identity and outlive the link: offers, pulls, bytes served, bytes held unproven, and backoff.
- One pull gets one answer of at most 256 KB, youngest rows first. A link has a few outstanding, of which old rows may take two.
- A cell is asked of one peer, but only a peer whose offers get proven and whose answers come in time keeps others from being asked. Patience follows the
  median peer, so a minority can't stretch it and our own slowness does. A peer that was late is asked last, for a time that doubles.
- A step resolves and opens a bounded number of cells.
- Only peers that the layout chose vote on the clock, and a place at a full node goes by the layout's rank.

## Folding

The tick's fold has its half tick, by measured speed. Inputs are chosen by what they add; half of the budget is kept for the covers that have waited longest.
A relay short of CPU folds fewer peers, and takes only as many items as it then has inputs for. The fold refuses a segment that outlives its row's horizon.

## Admission

Three questions, asked in turn:

1. *Can I prove it by the next tick?* By measured speed, as above.
2. *Are my earlier segments arriving?* A builder's beat says how far the relay's column has reached it. If a live builder is over 2.5 ticks behind, the relay's window
   of items a tick halves, and it grows again with each timely receipt. With no builder in reach it goes on accepting, since a side of a partition owes 90%.
3. *Do I have credit?* Every node keeps a ledger of what each origin has carried and asked for, from proven segments as they arrive. Credit is a max-min
   share of 110% of the rating, plus a part of the *spare*: what is left of 125% over 10 s after what has been heard of, while an overload is recent, and
   otherwise what the lines can carry for a few ticks, so that load may move. Demand is believed only from an origin that used what it was given. Builders apply
   the same function to shards, and a relay takes the median of what its builders and its peers' builders say.

Every node also holds other origins to their credit, with slack. A segment within it is carried at once. Others share a bounded rate, and are **deferred** when that is
used up: kept as a stub, and fetched in turn. A full block is shared max-min among origins.

## The attack on paper

Before any code, someone who had not written the page above was asked to break it. They found ten holes.

| the hole | what we did |
| --- | --- |
| In a mostly hostile shard, every median is the attacker's | A shard's part of the rating comes only from a relay's own builders, and builders' clocks outrank peers'. |
| Hostile relays can wake every standby at once, and 8 proofs a tick don't fit in 4 MB/s | The inputs beyond `fan_in` are capped. |
| A receipt from a relay's own builder says nothing of the other 39 | Not cured: receipts are still that builder's alone. It holds in `starved.toml`, where the builders' feeds slow down together. |
| 39 builders ask one for 39 different sets | A patch is a fold of one input, the holder's aggregate, so it costs the least that a fold can. |
| A builder's 100 feeds are 500 ms of folding, and with a third of the builders dead some relays have none | A fold takes the covers that add most, and first choices evict second ones. That still left some with no place, so [places now go by need](attacks.md). |
| Standbys wake slowly; old rows dirtied for nothing; equivocators outrun the prints; stubs of deferred cells; bodies dropped before their proof | Left for runs to confirm or dismiss. [attacks.md](attacks.md) has those that were made. |

## What building it changed

- **A slow peer keeps its place.** The page above says that nobody is hung up on for being slow, but the first code still replaced a peer whose link lagged. On starved machines every
  link lags, so it redialled all of them, which is the collapse that it was meant to prevent.
- **A node learns the time from its builders.** A relay restarted with a wrong clock among hostile peers had nobody else to ask. The first version of this **lost accepted items**:
  the pool went on using the uncorrected time for a step, and dropped them as expired. The random search found it (seed 910695).
- **Proofs are paced on a thin line,** and builders ask each other sooner: [thin-lines.md](thin-lines.md).
- **The prover's budget counts the cores that a relay really gets,** and a fold is only too slow at twice its time: [real-machines.md](real-machines.md).
- **Admission** went its own way: [credit.md](credit.md).

## Lines and constants

We expected both to fall. **Neither did.** Without tests; a constant is one with a number in it.

| | e85e5e5 | | a455a83e | |
| --- | --- | --- | --- | --- |
| | lines | constants | lines | constants |
| mesh and overlay; now eight packages | 3,119 | 71 | 4,698 | 70 |
| admission; now `credit` | 691 | 28 | 789 | 31 |
| relay and builder | 1,337 | 15 | 1,670 | 18 |

A second race then replaced the gate with [one budget](credit.md), which fails a fifth as many random scenarios and is larger again: 967 lines and 39 constants.

What went: builders' turns, needs and mainstays, feeds chosen by set cover, shedding, and the rationing of pulls. What came: shards, subscriptions, backfill,
budgets for offers and for folds, and limits by identity. The gain is that each constant now sits under one invariant with a property test of its own, in a package
that can be read alone, and that most of them bound a cost where they used to decide whether an item arrives.

## Wrong guesses

- That a second path through the builders would be idle in a healthy network. On home lines it is what brings the p99 under 4 ticks.
- That bigger patches would be cheaper than many small ones. They took builders to 4.5 cores.
- That admission would shrink to a third once it had one rule. Moving load, liars and shards each needed their own term.

## Why six ticks hold

This is the wording of docs/guarantees.md at e9d4227.

*Why it holds.* An item needs no honest relay but its own, because each of these steps has an invariant that no peer can suspend:

| step | invariant | so |
| --- | --- | --- |
| into its relay's proof | a relay accepts only what it can prove within two ticks, and only while its earlier items arrive (`ingress`) | a shortage becomes a refusal, not a queue |
| to a builder | places go by genesis, and limits by identity (`peers`) | nobody gains a place or a budget by dialling |
| through any node | nothing unproven holds up anything proven (`fetch`); what is within its origin's credit is carried at once (`credit`) | stalling, lying or flooding costs an honest item one patience at most, for each trusted peer that fails |
| into that node's proof | no cover waits for ever, and folds never queue (`fold`) | feeds that offer more can't crowd it out |
| to every other builder | its own builder exports it (`export`); what one honest builder has, every other asks for (`backfill`) | a shard that is mostly hostile can only make it take this way |

In shards an export is the usual way, and takes 1.5 ticks at the median, or about 1.2 where builders [align](../docs/protocol/mempool.md#aligning) their feeds. The mesh takes about 2.2, and asking another builder 4 or more, so **the invariants say that an item arrives, and measurement says that it is in time**.
