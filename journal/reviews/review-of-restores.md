# An independent test of the fixes to restores

It covers bugs 723, 724 and 725, and the mark of bug 722. It used real processes on ext4, with up to four relays and four builders, and no load.

## What held

No node took its own folder for a copy, and the chain went on, after each of these:

- A restart, and a kill of every node, also while a tip or a witnessed height was being written.
- `chown -R`, `chmod -R`, a backup by `cp -al`, `cp -a` or `tar`, and `mv` within the file system.
- An upgrade from dc2b026, e9d4227 or 594437d, the last also with a relay and a builder down.

Builders waited, in two lives, after every folder was restored in place by `tar`, from either release.
Power cuts, other file systems and a clock that steps back were not tried.

## What it found

| bug | what | now |
| --- | --- | --- |
| [727](../bugs/bug-727-an-old-backup-without-its-votes.md) | Backups from before an upgrade still forked the chain, once `chain/signed` was deleted. | fixed |
| [726](../bugs/bug-726-sign-takes-the-request-from-its-group.md) | `roster sign` took a shared request out of its group. | fixed |

The fix of bug 723 has one more cost. A network that is stopped at its first block, before its relays have saved a tip, and is then upgraded, waits for the operator's word. Its folders can't be told from backups of that moment. The word worked.

## The changed checks

| check | verdict |
| --- | --- |
| the five `TestANetworkOfFormat…GoesOnFromBackupsAfterALongStop` | Stricter: they demand the wait, and then all that they did. But their siblings' disks show no copies, so none of the ten showed that a plain upgrade needs no word. `TestAnUpgradeOnTheNodesOwnFoldersNeedsNoWord` now does. |
| `_refill` | As strict. Without the new dates, nodes would notice the old disks, and the case would be easier. |
| bug 722's mark and label | Looser, as a mark is, but narrow: three scripts, promise 23 alone, and a span that `hand_over` bounds. Each script had 3 or 4 such misses of each kind, in one run on cores too busy for a verdict. That is too little to lower the caps by. |
