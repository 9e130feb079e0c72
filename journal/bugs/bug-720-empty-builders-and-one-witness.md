# Bug 720: builders on empty disks can still replace a final batch, if most relays' disks are lost too

**Found by** reading, while mending [bug 613](bug-613-every-disk-from-a-backup.md). It is open.

**How it shows.** Both cases need the loss of every disk that had a final batch's notice.

- One node keeps its disk, but was away when the batch became final. Empty builders take its word that the chain is no higher.
- No node keeps its disk, and the builders have no mark of the launch. They can't write one if the key's folder is read-only, as under the shipped unit, or if another program gives them the key. The loss then passes for a launch.

**Why it stays.** A node that was away looks like one that was not. Builders on copies wait for an operator here. Empty ones would then also wait in every case in which the fault model promises that one surviving disk is enough, so that was not built.
For the second case, something must outlive the folder. Whoever installs the key can make the mark, and the builder's log names the file.

**Test.** `TestEmptyBuildersGoByNoRelayThatMayHaveBeenAway` is expected to fail. It is the first case.

**Left to try.** Give empty builders the rule of copies in `Tally.unvouched`, and have the fault tests that lose most disks play the operator.
