# Review of fates, forks and the operator's tools

An independent test, on real processes, of the fixes of bugs 980, 981, 983 and 985 to 989, and the second fixes of 910, 911 and 913. The control is d87160f. No regression showed in plain use.

## What broke

- **988 is fixed only in part.** The guide lets an old checkpoint stay in the settings. Nodes with checkpoint 4 there were restored to height 9, started with `--checkpoint` 22, and restarted without the flag. All seven were ready, in 2 runs of 2; with nothing in the settings, none was. `openGiven` uses the saved checkpoint only if none is set, and `saveGiven` overwrites it with the older one. The builders did not vote, and no wrong answer was seen.
- **983's page overstates the cure.** With the builders split evenly and the shorter chain chosen, the chain stood after the cure's six steps, in 2 runs of 2: the chosen builders had signed on the other branch. In the run that was followed to its end, `--renew` did not help in 150 s, and releasing the builders did. That halt is older than the fix.

## What held

- **913.** Relays told fates within about 2 s of a start, after 10 s or 140 s away, after three of four builders changed keys, with an old or a new checkpoint, and after a wipe. After every node was killed it took under 4 s. Three relays, two of them restarted, answered all 4,044 questions in 12 minutes. With finality stalled, answers matched the control's. A relay with the other branch's checkpoint told no fate. After repeated wipes of all builders, fates took up to 28 s; the control had such waits too.
- **983.** No alarm came in 15 amendments, or after kills, pauses, restores and wipes. One builder and one relay on a replaced branch went over by themselves. With two such builders the same nodes had the alarm as in the control; on the shorter branch the relay is now not ready. In a true even fork, the four returning nodes had the alarm and a checkpoint.
- **985.** Both cures that were followed to their ends had every builder pass `/syncz`.
- **980, 986, 989.** The retired relay lost 0 of 5 items. Probe, command and metric agreed on a full disk. `roster history` took 2 s, and exited with 1 in a halt.
- **981.** The script refused a lone archive, and rolled with `--keeps-disks`. Two archives were not tried.
- **987.** Builders kept waiting once the keys' folder was writable, and `--renew` ended that. Restarts and wipes under read-only keys needed no word.
- **910, 911.** A retired relay that was cut off did not hand on, and lost 0 of 5. Another handed on once its items had expired. After damage at an earlier start, a relay waited 119 s. A fast clock was not tried.

## Only read

- `overAThird` is exactly a third of 3 or 6 builders. So one of three can stop a node that holds a rival notice, where the protocol says "over a third".
- That rule needs fewer hostile builders than before, as 983's page says. The guide's rule for wipes has one more condition. No other promise in these changes became weaker.

## The changed tests

| Test | Verdict |
|---|---|
| `TestABalancerIsToldToAvoidABuilderWhoseDiskFails`, replaced | Stricter for the failing disk. Its other half, that a builder which is silent for another reason passes `/readyz`, is not in the new test. |
| `TestRollGoesOnOnlyOnABuildersOwnWord`, with `--keeps-disks` | As strict: both modes share the wait. |
| `TestACheckpointLeavesATraceOfDamageForLaterStarts`, `TestARelayOnAnEmptyFolderHasNotHandedOnWhatItsOwnHas` | Stricter than their first forms. |
| `TestAForkThatLeavesNeitherSideAQuorumRaisesTheAlarm` | Its jury is a fake, so it checks neither the threshold of `Tally.Allege` nor `Follower.split`. |

By reading, none of the new tests should fail by chance under load. They were not run.
