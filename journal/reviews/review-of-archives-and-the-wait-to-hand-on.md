# An independent test of archives, and of the wait to hand on

Of 73a4f2b, on real processes, with 4ff7dae as the control. Both fixes should stay.

## Bug 982: an archive counts what it lacks

Three networks of four builders ran until they had pruned. An *archive* has `keep_batches = 0`.

| case | `/syncz` now | at 4ff7dae |
| --- | --- | --- |
| An archive is wiped, and nobody has batches 1 to 29. This is the first case. | fails | passes |
| An archive is wiped, and another has every batch. | passes, with all | not run |
| A builder that has pruned becomes an archive, beside a full one. | passes, with all | not run |
| An archive that began after the pruning is wiped, and gets back all that it had. | **fails for good** | passes |
| A builder joined a pruned network as an archive under 594437d, and is upgraded. | **fails for good** | passes |
| A builder that has pruned becomes an archive, and fetches every batch. While it is down, the last copies of the oldest go. | **passes**, in both runs | passes |

The two that fail for good are the cost that [the bug's page](../bugs/bug-982-a-wiped-archive-passes-syncz.md) admits. `deploy/roll.sh` then waits for ever, even with `--keeps-disks`.
The changelog's cure, a `keep_batches` of no more than the network has, passes at once. But that builder is then no archive: within 24 minutes it had deleted 1,413 of its batches. No document says so. Set to 0 again after that, it took them back from the other archive, and passed.

**The last case is what is left of the bug.** The builder answers 404, "has been pruned", for a batch that it served a minute before, and `/syncz` passes. One that never pruned fails `/syncz`, and answers 503.
`prunedBefore` is never lowered when the backfill goes below it. `roll.sh` tells operators to make just such an archive.

## Bug 990: no relay hands on within 120 s

One relay came back on an empty folder, one on an old copy, and one on its own. Each had logged an item of 119 s that no peer had.
All said `handed on` 120.6 to 121.2 s after their start, when the items had expired or were included. So did one that was paused for 8 s. At 4ff7dae all said so with 103 s of life left.
A relay that was stopped during the wait could not sign its leave. One that had waited could, and none of 379 items under load was lost or told wrongly.

While it only waits, a relay's status says that it `still carries some`, even if it has no item.

## Changed checks

| check | verdict |
| --- | --- |
| The two tests of bug 177 | As strict, for a builder that has pruned. The case that they dropped is now demanded the other way round. |
| `TestAWipedArchiveCountsTheBatchesThatOnlyItHad`, and the tests of an empty folder and an old copy | Stricter. |
| `TestARelayHasHandedOnOnlyWhatNoRestartOfTheOthersCanLose` | As strict: it still fails if `HandedOn` ignores the stories. |
| `TestARelayThatHasYetToReadItsCheckpointHasNotHandedOn` | As strict, by its new assertion. Only read. |
| `TestAFastClockHandsNothingOn`, which was not changed | **Looser: it now tests nothing.** Its 80 ticks end within the wait. With the clock's clause cut from `Tracker.MayBeAlive`, it fails at 4ff7dae. Now all tests of `relay` and `status` pass. |
| The two tests on real processes | As strict. Only their patience grew, by the wait. Only read. |
| The timetable `roster` | As strict: its steps keep their times. Only read. |
| The script `roster-changes`, which was not changed | It passes. Its change of key now comes 120 s in. |

No new test seems likely to fail by chance, since all run on simulated time.
