# Bug 2310: a recut that broke off overwrote the only pieces that could rebuild final batches

**Found by** an independent test, on real processes. f4aad09f has it too.

**How it showed.** Five relays joined two, and were killed while builders cut the old batches anew. The builders then lost their disks. With every relay back on its own disk, 14 of 21 final batches were gone for good.

**Cause.** A builder asked once for a whole round whether half of its group answered. It then replaced pieces of the old cut, down the whole history, at whichever relays were left. Neither cut had enough pieces.

**Fix.** A relay that has another piece of an old batch stages the new one beside it (`deposit/stage.go`). It is told to adopt that only once half of the group have synced pieces of the new cut, and a withdrawal reads both.
Mending and `Restore` both work so. `Restore` also no longer counts a piece of another cut as kept.

| option | verdict |
| --- | --- |
| Ask for half of the group before each batch. | Not built. Relays can still fail between the question and the write. |
| Give pieces first to relays that have none, and replace only what the old cut can spare. | Not built. When seven relays become four, all have pieces and none can be spared. |
| Read the relay's folder `replaced`. | Not built. The next witnessed batch empties it, and it serves forks. |
| **Stage, then adopt.** | **Chosen.** A staged piece is in the rack of parts, so the store's format is as it was. |

**Cost.** A piece that is replaced takes two more round trips and one more synced write at the relay. It crosses the line once. A withdrawal that takes over 500 ms asks each relay one more question.
A hostile builder can now fill a relay's rack of parts in a network of any size, within its share of the disk. [Bug 2240](bug-2240-two-recuts-break-off.md) is what is left.

**Tests.** `TestARecutThatBreaksOffAtAnyPointLosesNoBatch` breaks the streams after each number of answers, for five changes of a group. Three of its cases fail without the fix. The other tests of `stage_test.go` cover restarts and pieces in parts.
On real processes, the case that showed the bug lost none of 23 batches, and `final` went on 11 s after the wipe.
