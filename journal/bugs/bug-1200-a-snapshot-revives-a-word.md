# Bug 1200: a restored snapshot made an old word count again

**Closed.** The test is `TestAWordExcusesNoRestoreOfASnapshotFromBeforeItsUse`.

## What happened

Every disk has a snapshot from the time when the builders waited for [the operator's word](../the-operators-word.md). The word is given, and stays in the settings, as the guide allows.
Later the snapshots are restored, and the operators delete `chain/signed` and `tip`, as the guide asks. The builders still had the starts that the word names, in `chain/origin`, so they voted at once.

On real processes, with 4 relays and 4 builders, a final batch was replaced, and its item's final fate became `never`. These disks did show, so this was inside the fault model.

## The options

| option | |
| --- | --- |
| Keep the starts only while `chain/signed` has the same time of birth | Some file systems give none, and there the deletion is the only sign of any copy. |
| Keep the starts inside `chain/signed` | It changes what that folder holds, for older releases too. |
| **Forget the starts when `chain/signed` is missing, before it is made again** | Chosen. It needs nothing of the file system, and a crash can't hide the deletion. |

The same run now ends with the builders asking for a new word, on which the chain goes on.
