# A robbed relay knows it from its wakes

**The problem.** At full size, four machines of 33 relays lost 33 to 59% of their time to their hosts, and had a third of the slow pairs. They stayed about 90% busy while their relays refused most items.

## What a trace of each tick showed

A relay learnt of a shortage only from its folds, and an idle relay has none.

- **A load began with the mesh's full work.** The first folds then took a second each, and the ration began only after two or three of them. Meanwhile the relay accepted items, or held them in its lobby.
- **The ration came and went.** A fold either meets an absence of its core or does not, so it takes about its price or many times that. The average that starts the ration hovered at its threshold.
- **It could refuse clients before it rested.** The ration began at three times a fold's price, and the rest at four.

## The design

A relay in shards keeps the mean lateness of its last 32 or so wakes, each counted for 50 ms at most. Above 5 ms it is *robbed*. No peer's word enters into that.

- A robbed relay takes two peers' proofs, with or without a load. That alone refuses nothing.
- It believes one slow fold, and a fold that is overdue before it ends. It then rations and rests at once, and holds nothing in its lobby for the prover.
- It keeps both until its folds are down to twice their price, or its wakes are on time.

Resting is as it was: it ends while the relay's own vouchers or an input's are overdue.
The 5 ms comes from the trace at full size. A task there waited for a worker 7 to 14 ms in the mean on the worst machines, and at most 2 ms on nine in ten. The lateness of wakes itself was not traced.
