# Review of the checks of recovery, of refusals behind a backlog, and of launches and forks

Each "probe" was run on the audit's own synthetic records.

## a6d8d632: recovery and inclusion

**It is stricter than what it replaced, and its numbers are the ruling's. It leaves out four cases that the ruling covers.**

1. Any earlier wipe or rollback, of any one node and however long ago, leaves every later recovery unjudged. In a probe, one relay was wiped at 1 s, two builders were killed from 4 to 10 s, and no batch ever followed. There was no violation of recovery, with 1,043 items expired. Without the wipe there were two. The ruling says "after lost disks", so this reading is possible, but it is the widest one. It should end once the chain has recovered from that loss.
2. `mainSide` wants over two thirds of the relays. The chain needs only 55%, and promise 105 holds with a third dead. In a probe with 2 of 6 relays dead, a chain that never came back was unjudged. The ruling has no such exception.
3. `backlogAt` owes only items whose relay is up and on the main side. A `replicated` item of a relay that stays dead is left out, though the ruling says "every earlier accepted item". This is by reading.
4. Any later fault, however small, ends the respite. If it comes within 45 s, the backlog is not judged for the first fault. A fault that is never undone begins no new respite, so one relay that is killed for good ends the judging, even of a chain that never returns. This is by reading, and `TestTheBacklogIsFinalWithin45Seconds` expects the first part.

"Ready within 10 s, and stays so" is only reported here, and left to the older checks of promise 3. Both severe findings do fail a void run.

inclusion.go is stricter: it now also counts `logged` items, and still counts every `replicated` one that it did.
The edited tests are acceptable. audit_test.go drops recovery's findings only where it already dropped "the chain stood still". builders_test.go adds a block after the gap under test.
promises_test.go adds a fourth block, so that its item is late and no longer expires. The new test has the expiry, though with no flood beside it.

## 434e27c6: refusing behind a backlog

**Its times are the ruling's, and it goes by the record. It is looser than the ruling in three ways, of which the first two should be mended.**

1. The ruling excuses a lag only if the scenario's fault *caused* it. The code asks only that a fault overlaps the wait. In a probe, the chain stopped at 10 s with no fault, and two builders were paused for one second at 45 s, when the relay was already behind. Refusals at 50, 66 and 95 s were then excused, and without that pause none was. docs/concessions.md says "had a part in the wait", which is not the ruling's wording. A fault that begins after the relay is behind should excuse nothing.
2. `findOutOfReach` calls it a halt when a third of the relays are away, though batches become final until 45% are. If they never return, the 55 s never begin. In a probe with 2 of 6 relays dead, a refusal 135 s later was excused. With the second point above, a stall with a third of the relays dead is neither judged as a recovery nor counted for its refusals. It should use `witness.Quorum`.
3. Each excused refusal is taken off the 90% and `min_accepted` one for one, even above the rating. At ten times the rating, one excused second cancels a whole window of ten. The credit should be at most the rating for the excused time. This is by reading.

The audit also can't tell this refusal from any other `pool_full`, since only the error's text names the cause.

## ca1c11ea: tests of the launch

**They are as strict as before for what they cover, but they do not show the ruling to hold.**

The ruling lets tests add the word "and change nothing else". Five tests were deleted: on a key's folder that can't be written, on one that becomes writable, on no `KeyFile`, on a genesis with no date, and on slow clocks. A sixth, of the known bug, was replaced.
All concern code that is gone, and `TestEveryLaunchNeedsAWordThatServesOnce` asks for more than they did. So this goes beyond the ruling's letter, and loses nothing. The same holds for the two `launch_dir` settings, the `Unmarked` rows and the Kubernetes marks. The other edits only add the word. The test on real processes is the one that the ruling asks for.

No changed test gives up on relays, and with that setting a second chain begins with no word (bug 2302). So bug 987 should not be closed. `TestNoBackupFromBeforeALaunchBringsItsWordBack` passes in silence on a file system with no dates of birth, where the word does come back (bug 2303). It should skip, and say so.

## 1668446d: tests of forks and of too many builders

**The tests of forks are stricter.** The expected failure is now a plain failure, and there is a harder case. They look only for the alarm's text, and not at readiness or the cure. The test that an alarm ends covers only the `forked` flag, and not a builder's named batch, which a relay never forgets (bug 2304).

**The test of bug 92 is narrower, and fair only together with the new test of the refusal.** It no longer asks that 100 builders keep the bound, only that the allowed numbers do. Items that were accepted before the limit was passed are still exposed, and no test has them.
Nothing checks that the shipped scenarios are within the limit. Eight files are not, the third target's among them, and their relays take no item (bug 2300).

## What was done about it

The audit now judges a recovery once the chain has gone on after lost disks, with a third of the relays dead, and past a fault that is never undone. It owes a `replicated` item whose relay stays dead. A later fault that will be undone still ends the judging of the one before.
Bugs 2300 to 2304 are fixed.
