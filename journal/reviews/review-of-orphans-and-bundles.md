# A review of orphans, bundles and the aligned schedule

Someone who wrote none of them tried to make them lose an item, answer wrongly or halt, within the fault model. The tests run in virtual time.

## What broke

| fault | test | mend |
| --- | --- | --- |
| After a long halt a builder proposes only if it holds a live item, and orphans did not count. If a locked removal made the only such item void, no block came for it, though it was `replicated`. | `TestAnOrphanEndsALongHalt` | Orphans count. |
| A twin's live segments were listed only above 1,024 items. Below that they shared 2,048 places with a hostile builder's orphans, smallest first. A segment of 600 that every honest builder had was left out. | `TestHostileOrphansKeepOutNoTwinsSegmentThatEveryBuilderHas` | The exception is deleted. |
| Only bytes bounded the orphans that a hostile builder could give. A tick of the test network took 8 ms with 1,000 of them and 48 ms with 57,000, and 128 MiB holds about a million. | `TestAHostileBuilderFillsNoTickWithTinyOrphans` | Each counts 4 KiB more, so there are at most 32,768. |
| Only the giver kept the pace of bequests, and an heir indexes each item on its loop. | `TestAHostileBuilderBequeathsLittleFasterThanAnHonestOne` | The heir refuses beyond twice that pace. |
| Hostile rivals fill a builder's lists. | | See [bug 350](../bugs/bug-350-rivals-fill-the-lists.md). |

The reviewer wrote those mends.

## What held

- `TestOverlappingBundlesEndAsTheChainSaysWhateverHappens` plays 150 seeds. Bundles share items, their relay restarts between an ending and a checkpoint, the chain halts, and the builder says anything of slots and landings. Every long-lived item was included, and no ending changed.
- The tests of the parallel ledger and of batches pass under the race detector.

**A wrong guess.** Eight of those seeds seemed to take `final` back. The test had asked a restarted relay before its first step, which a node's loop never does. It now takes that step, with no time passing.

## What is left

- A cell's file that is damaged after a power cut, before its rename was durable, looks torn, and the older value comes back with no error. A scratch test confirmed that, and [its author had said so](../syncs-in-a-row.md).
- By calculation, [bug 305](../bugs/bug-305-orphans-travel-slowly.md) is worse beside a hostile tenth. Their small rivals can use all of a builder's pace, so a twin's large segment that few builders have may not arrive within its life.
- By reading, a hostile feed that lands just before the last cut holds every export of its builder until then, and never counts as missing one. That costs under half a tick.

## Only read

Nothing was found in these, and no test was written:

- tiny bequests against a proposal's 16 proofs, different void segments at each builder, and colliding prints;
- the dating of a start, and the rule on former builders;
- a voter's syncs, and pieces dealt in turns;
- the keeping of heads, and a node's record of a fork;
- a busy relay's files of segments, and the export's cut and tree.

Not read: how a new node tells two histories apart, and credit under the higher ceilings.
