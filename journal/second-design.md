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
