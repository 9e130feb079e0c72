# An independent test of the seats' fixes

It covers bugs 601, 607, 608, 613, 619 and 721. It followed the guide on real processes, with one to six relays and one to four builders, and no load.

## What held

None of these halted:

- 18 launches that were killed at heights 0 to 2, and started again.
- A launch and a restart with every key in one read-only folder, as in `deploy/compose`. Docker was not run.
- With one relay and one builder, and with two of each: a move, a new key, a wiped relay, a wiped builder, both kinds of join, and a builder's leave.
- A builder's new key on its old folder, on a copy and on an empty one, with one, two and three builders.
- An upgrade of folders from 594437d.
- The operator's word after every folder was restored, and again after every folder was wiped.

## What it found

| bug | what | now |
| --- | --- | --- |
| [723](../bugs/bug-723-backups-from-before-the-upgrade.md) | Backups from before an upgrade forked the chain. | fixed |
| [724](../bugs/bug-724-a-backup-restored-in-place.md) | So did backups that were unpacked in place. | fixed for tools that keep dates |
| [725](../bugs/bug-725-sign-takes-the-request-away.md) | `roster sign` changed the request's owner, and replaced a link. | fixed |
| [722](../bugs/bug-722-unconfirmed-while-every-key-changes.md) | Requests end `unconfirmed` while every builder's key changes. | open, and marked |

When most relays are gone and are removed one by one, the first `submit`s now time out. The guide and the command say what to do. A builder with a read-only key folder logged a stack trace at each start, and no longer does.

`stale-relay-first` breaks promise 23 beyond its marks, at 594437d too. That was not traced. Bug 720 was not worked on.

## The new tests

Eleven parts of the fixes of bugs 607, 608 and 619 were taken out in turn, and their tests failed for nine. The other two were that `roster history` waits for finality, and that `submit` notes when it began. `TestNoCommandConfirmsAChangeWhileTooFewRelaysCanWitnessIt` now fails for both.
That test and the two changed ones on real processes each passed 15 runs of 15 on busy cores.

## The changed tests

| test | verdict |
| --- | --- |
| `TestSeatsThatAreAboutToBeFilledRaiseTheThird`, `TestASeatsNextKeyWaitsForNoSegmentOfTheLast`, `TestANewKeysSegmentsWaitForItsAmendmentAndAForgersForEver`, `TestASeatsNextHolderCanFillTheCellOfAVoidSegment` | As strict. Each gains only a witnessed roster. |
| `TestARelaysKeySignsItsLeaveOnlyWhenItHasHandedOnAndThenAcceptsNoMore` | Stricter. |
| `TestTheGuideReplacesTheOnlyBuilderAndLosesNoBatch` | As strict. It demands the refusal, and then the success. |
| `hand_over` | Looser: its 30 s ended at the first `submit`, which may fail. They now run until the second has succeeded. |
| `another_history` | As strict. Its founders mean to launch twice. |
