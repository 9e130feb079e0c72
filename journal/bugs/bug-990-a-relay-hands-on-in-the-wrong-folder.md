# Bug 990: a relay hands on in an empty or old folder (open)

**Found by** [an independent test](../reviews/review-of-handing-on-and-older-fixes.md) of the fix of [bug 911](bug-911-handed-on-beside-an-unread-file.md), on real processes.

**How it showed.** A relay was killed with five logged items that no peer had. It started on an empty folder, as when a volume is not mounted, or on an older copy. It said `handed on` at once, and its key signed its leave. All five ended as `never`, though its own folder was whole.

**Cause.** It goes by the folder that it has. An empty one looks like a first start, and an old one like a restart.

**Not fixed,** for lack of time: nothing was tried. `Custody.Owes` could wait for `Outbox.Outlived` after every start, and not only after damage. Then no relay would hand on within 120 s of its start, as the guide's rehearsal and several tests on real processes now do.
That would make its word true. The items would still expire, unless the operator found the right folder in time.

**Test.** `TestARelayOnAnEmptyFolderHasNotHandedOnWhatItsOwnHas` is expected to fail.
