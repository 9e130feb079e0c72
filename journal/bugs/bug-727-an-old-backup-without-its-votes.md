# Bug 727: backups from before an upgrade forked the chain if the operator followed the guide

**Found by** [an independent test of the fixes to restores](../reviews/review-of-restores.md), on real processes, in two runs of two.

**How it showed.** Two builders and three relays of four went back to copies of 594437d's folders. The fourth relay had been away, and had its own disk. The operator deleted `chain/signed`, as the guide says. Another batch then became final at a height that had one. With `chain/signed` kept, the builders waited.

**Cause.** The fix of [bug 723](bug-723-backups-from-before-the-upgrade.md) knew an older release's folder only by its record of votes. Without that it passed for a wiped one, for which one relay's word is enough ([bug 720](bug-720-empty-builders-and-one-witness.md)).

**Fix.** A folder with no origin counts as a copy also if it has any batch's notice.

**Test.** `TestABackupFromBeforeTheUpgradeIsACopyEvenWithoutItsVotes`. On real processes the builders now wait.

**Cost.** Such a restore needs the operator's word, as one of this release's folders does.
