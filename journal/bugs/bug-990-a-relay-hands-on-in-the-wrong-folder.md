# Bug 990: a relay hands on in an empty or old folder (closed)

**Found by** [an independent test](../reviews/review-of-handing-on-and-older-fixes.md) of the fix of [bug 911](bug-911-handed-on-beside-an-unread-file.md), on real processes.

**How it showed.** A relay was killed with five logged items that no peer had. It started on an empty folder, as when a volume is not mounted, or on an older copy. It said `handed on` at once, and its key signed its leave. All five ended as `never`, though its own folder was whole.

**Cause.** It goes by the folder that it has. An empty one looks like a first start, and an old one like a restart.

**Fix.** `Custody.Owes` waits out the longest life of an item after every start, and not only after damage.

**Cost.** No relay hands on within 120 s of its start, or of the setting of its clock. Items that only the absent folder has still expire, as after the loss of a disk, unless the relay returns to that folder in time. But its key can't sign its leave while they live.

**Tests.** `TestARelayOnAnEmptyFolderHasNotHandedOnWhatItsOwnHas` and `TestARelayOnAnOldCopyHasNotHandedOnWhatItsOwnFolderHas` fail without the fix. [An independent test](../reviews/review-of-archives-and-the-wait-to-hand-on.md) ran the first case again.

The outside check drained its relays too early for this fix: see [bug 1085](bug-1085-the-outside-check-drains-too-early.md).
