# Marks that can't hide a failure

**Problem.** A review of the checks found marks that were wider than their bugs. No scenario's mark capped a size, and few capped a count. Marks in the outside check named whole promises, or had no cap.
An item that was late and then expired broke the same check as one that was only late.

**Change.** Each violation has a harm, and one that no list names counts as a wrong answer. Lateness that ends in an expiry is a violation of its own. [The manual](../docs/testing.md#expected-failures) has the rules.
`TestNoMarkForLatenessCoversALossOrAWrongAnswer`, `TestAMarkForLatenessCoversAPlantedDelayAndNoPlantedLoss` and `conformance/test_marks.py` plant losses and wrong answers under the widest marks.

## What the old marks had covered

| where | the mark said | also happened |
| --- | --- | --- |
| `wiped-builder-needed`, real processes | a halt, bug 55 | 431 accepted items expired in it |
| `most-builders-forget`, real processes | a halt, bug 55 | 213 expired in it. 58 of the run's expired items had been told as `replicated` |
| `restored-builders`, real processes | a halt, bug 55 | 74 of the run's items expired |
| `one-witness-wiped`, real processes | a halt, bug 100 | 4 expired in it |
| `seed-3022296-a-flood-and-a-delay-at-a-small-rating`, simulated | over 125%, bug 84 | 228% was accepted |
| `seed-96000003-refused-after-a-cut`, simulated | refusals, bug 647 | 22% were refused |

`forks` passed any lost batch as bug 26, and looked for no lost copy once a batch had been replaced. It now fails if a batch that was served does not come back.

## Caps that rest on no run

These had none, and now have an estimate: `builders-disks`, and those of bugs 19 and 94 that one run showed little or not at all. `published-prover` has its caps from an earlier report.

## A mistake of the audit

In seed 82001999 of `harsh`, a `logged` item goes with its relay's disk before it is sent anywhere. A hostile relay took it too, and builders have that copy. The audit took it for the honest one, and owed it a block.
It now does so only if the item is `replicated`, if no hostile relay got it, or if a later item of the honest relay reached a builder.

## The soak

After its load, the lab asked for every story, oldest first and 16 at a time. A relay that has dropped a story takes a tick to deny the item, so that came to hours.
The lab still asks for each. Stories that relays must have come first, and the rest go 1,024 at a time.
A run of 13 minutes with two relays then ended 11 s after its load. But it recorded only 6,203 stories of 7,559 items, since a relay looks for 256 items at most and refuses the rest. So a refused question is now asked again, for 10 s.
Asked so, a real relay answered 256 of 256 at 64 at a time, which is the soak's share, and 2,045 of 2,048 at 512. The soak itself was not run again.

## `twins-beside-rivals`

It once let a `replicated` item expire on starved cores. One more run with that seed, 189593, on cores that were 100% busy, did not repeat that: all 544 items were included.

## Trouble in two steps

The family `sequels` draws three kinds in the simulator. Its first 60 seeds had no loss and no wrong answer. Ten were late, by [bug 840](bugs/bug-840-a-new-relay-waits-for-witnesses.md) and [bug 841](bugs/bug-841-builders-on-thin-uplinks.md), and two met bugs 240 and 700.
The seven `drawn-` scripts of the outside check ran once each on real processes, with no loss and no wrong answer. Their cores were too busy for a verdict on lateness.
