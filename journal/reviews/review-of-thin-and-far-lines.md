# Review of thin and far lines

An independent test of the fixes of bugs 750, 751 and 752. Runs are of real processes, unless they say otherwise. Those with wrong clocks use the conformance rig's settable clock.

## Found

| bug | what | state |
| --- | --- | --- |
| [772](../bugs/bug-772-a-far-node-with-a-wrong-clock-keeps-its-items.md) | A far node with a wrong clock kept its folded items or replicas. | fixed |
| [773](../bugs/bug-773-a-far-relays-dispute-never-ends.md) | A far relay whose clock was once disputed never sent its log. | fixed |
| [775](../bugs/bug-775-one-builder-of-two-sets-a-far-relays-clock.md) | One builder of two set a far relay's right clock, in virtual time. | fixed |
| [771](../bugs/bug-771-a-wavering-delay-passes-for-a-thin-line.md) | A delay of 2 s passed for a thin line. | fixed |
| [774](../bugs/bug-774-repeated-stalls-pass-for-a-thin-line.md) | So do stalls or pauses that follow each other closely. | open |

## Held

- The first cases of bugs 750 and 751, after these fixes.
- A far restart with items in the log and a clock an hour wrong, either way. A second restart just after a guess lost nothing.
- In virtual time, 300 restarts with random delays and clock errors, among one to four builders. Each delivered its item, under a name that no earlier or later life could use.
- No `relay_busy` under repeated one-way cuts, pauses of 1 s or 4 s with 1 s or 2 s between them, or a full line to one builder of a relay that has no other peers.

## Not tried

Hostile peers on real processes, and bug 770's thinnest lines.

## Tests

The fixes changed no older test, judge or mark. Their new tests run in virtual time.
