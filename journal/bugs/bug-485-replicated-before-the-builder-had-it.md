# Bug 485: the audit saw `replicated` before the builder had the item (closed: the lab was late)

**Found** in three heats of [the race with bundles](../the-race-with-bundles.md#what-went-wrong), on real processes at 5bfc017. They had 48,000 to 64,000 items a second on too few cores, one builder, no chain, and items that lived 4 to 5 s.

**How it shows.** The audit said of 15,250, 34,500 and 250 items that they were called `replicated` before the builder had them.

**Cause.** The lab takes no builder's word, and dates coverage by when it reads the event. The audit allows it one tick for that, and a starved lab takes longer.

To tell that from a wrong answer, a second build dated coverage by the event's own `at_ms`. The two builds took turns, on real processes, at 40,000 items a second on one core.

| coverage dated by | items called `replicated` too soon, in three runs |
| --- | --- |
| the lab's reading | 66,500; 44,750; 82,500 |
| the builder's event | 0; 0; 0 |

Nothing was changed. The audit errs towards failing a run, and a builder's own date would let it pass a liar.
