# Tests that failed by chance

The gate passed at 6ed1087 and failed at d87160f, with the same system. This page traces each such failure.

## A founder that dies before its heirs vote

`TestAPastQuorumMisleadsNeitherVerifyNorANodeThatIsUpToDate` saw a chain of real processes stand at batch 15 for 100 s. It printed only the relay that it was waiting for, which was healthy. It now prints every node.

| guess | trial | result |
| --- | --- | --- |
| The machine was busy. | 80 runs, ten at a time on five cores, and 128 with four to a core | All passed. |
| A builder with no relay can't start to vote beside a liar. | Restart a builder while the founder lies, four times. | All passed. Each builder had a relay. |
| A new builder was ready, and not yet voting, when the founder was killed. The relay's log shows two that first dialled it only 2.6 s before. | Start the last builder 2 to 12 s late. | The chain stood in 19 runs of 20. |

The last is [bug 55](bugs/bug-55-a-builder-in-doubt-waits.md): a new builder waits for every other, and its status names the dead one. So the test had two faults among four builders, where it meant to have one.
Its setup now waits until all four vote. What it asserts is unchanged.

## Found by repeating the tests

We then ran `./test` 12 times, the packages with goroutines about ten times, and the race detector three times, on shared cores. These two ran in virtual time, and both were the system's fault.

| test | cause |
| --- | --- |
| `TestARelayRejectsAnExpiredItemAsSoonAsItIsReady` | [bug 914](bugs/bug-914-the-clock-is-borne-out-too-late.md) |
| `TestAStuckLoopFailsTheProbeOfLiveness` | [bug 915](bugs/bug-915-the-first-step-has-no-pulse.md) |

Since bug 989, `roster history` exits with 1 if no new block comes in time. On three busy cores that stopped the timetable `power` twice, before anything was judged. The rig now fails only if no history is printed, which is when it failed before.

## A reload before the browser has saved

`TestAPageOnAnAllowedOriginPaysOnceThroughAReload` failed in one gate of the next three. It reloaded as soon as the page said `final`, which can abort the deletion of that payment from IndexedDB. The page then warns of an earlier payment, which is the safe side.
With that deletion held up for 1.5 s, the test had not ended after 28 s. It now waits for the page's writes before it reloads, and passed with the same delay. What it asserts is unchanged.
