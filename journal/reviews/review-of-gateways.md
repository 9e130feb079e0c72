# Review of ended stories, and of the spared log

A model that wrote neither [change](../ended-stories.md) tested [both](../sparing-the-log.md) on real processes, on four shared cores: 3 relays, a builder and the `free` prover, unless a row says otherwise.
**No item that any answer called accepted was lost, none was included twice, and no final answer changed.** It found [bug 1620](../bugs/bug-1620-a-damaged-head-hides-a-table.md), which is closed.

The clients sent single items and bundles, for `logged` and for `replicated`. Within half a second, a fifth of the small submissions were followed by a question about the story or the fate, a repeat, an overlapping bundle, or an item with `after`.
Any success, story, `pending` or `unconfirmed` counted as acceptance, and was checked against a builder's batches. Old items were asked for and resent at random. The scripts are not in the repository.

## Power cuts

These used [power.py](../../conformance/rig/power.py). In most rounds all other nodes were frozen before the cut and killed after it, so that only the relay's disk could have the last items.

| rounds | before the cut | items told, all included |
| --- | --- | --- |
| 12 | syncs work, hang or fail, and some then heal | 32,497 |
| 9 | an outside prover is frozen, killed, or runs an eighth of the time | 26,428 |
| 14 | the relay's clock jumps by 5 s to an hour, and in five rounds it restarts so | 38,419 |
| 10 | an earlier cut, after which peers give segments back. 4 relays and 4 builders, half with `rated` | 21,729 |
| 4 | a table is being written, or has just been | 272,891 |

A build that answers before the disk has a spared item lost 10 items in three such rounds, so the check sees that.

## Stories

| fault | outcome |
| --- | --- |
| seven kills while tables are written | held. A kill before the next checkpoint makes the next life write the same stories to a second table |
| a full disk, with and without a restart | held |
| flipped bits in buckets; a table cut short, or deleted in use | included items are told, and expired ones and resends get a 503 |
| a flipped bit in a table's head | bug 1620 |
| a table that is gone or overwritten at the start | included items are told, and expired ones get a 404. Damage is reported |
| no journal, no manifest, or an old copy of the folder | held |
| 15 minutes, with the clock an hour off either way | held. The first tables went after 13 minutes, and no story was denied within 10 minutes of its expiry |

**Older folders.** Those of 5d0383a8, with 140,000 stories and some items pending, opened whole after eight kills during the first starts and the first table. 5d0383a8 then refused the relay's and the builder's by their format, and changed neither.
The saved networks of formats 1 to 7 told their final stories after four kills each. Their pending items were not checked here.

Shards, twins, changes of the roster and a network with no chain were not run.

## The tests

| changed | verdict |
| --- | --- |
| `TestWhatAClientHearsAsFinalNeverChanges` | as strict. The restarted stories find endings on the disk, as `Tell` does |
| `open` in the store's tests | as strict. Files rotate as before |
| the simulator's disk | stricter. A sparing relay's checkpoint takes six syncs |

Thirteen rules were taken out one at a time, and the changes' own tests missed five. Each now has a test: open stories are written again beside a table; an ending stays in memory until the disk has it;
no story is saved before its spared item; a bundle with a known item is not spared; and a spared item that peers give back is not told before the disk has it.
