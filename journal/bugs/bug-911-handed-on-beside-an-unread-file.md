# Bug 911: a relay handed on beside a file that it could not read (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A relay's files of items gave read errors as it started. It said `handed on` at once, and its key signed its leave, after which no start could take the items back. All five ended as `never`.

**Cause.** That of [bug 910](bug-910-a-retired-relay-hands-on-too-soon.md): an item that was not read has no story.

**Fix.** After a start that found damage, `Custody.Owes` is true until the longest life has passed on the steady clock. If the file can be read again meanwhile, the relay takes it up by itself.

[A later test](../reviews/review-of-handing-on-and-older-fixes.md) found that a checkpoint cleared the note of damage, so that the next start handed on at once. Now the log's era, which damage begins, is synced before that checkpoint, and any start in such an era waits too.
An empty folder or an old copy shows no damage, so now every start waits: see [bug 990](bug-990-a-relay-hands-on-in-the-wrong-folder.md).

**Cost.** A relay whose log was ever damaged hands on no sooner than 120 s after any start.

**Tests.** `TestARelayHasNotHandedOnWhatItCouldNotRead`, `TestARelayHasNotHandedOnWhatAnEarlierStartCouldNotRead` and `TestACheckpointLeavesATraceOfDamageForLaterStarts` each fail without their part of the fix.
