# An independent test of the cures

It covered bugs 758 to 761, and the later fixes of 716, 717, 730, 731, 732 and 735.

**Found, and fixed:** [bug 781](../bugs/bug-781-replaced-pieces-fill-the-disk.md), where replaced pieces fill a disk.

## What held, once each on real processes

- Eight rounds of kills under load, with each node's own witnessed checkpoint in its settings. No relay went back, and all 389 items were right.
- In a fork, relays and a builder restarted twice with their own checkpoints. The alert came back each time, and none was seen ready. A restart after the cure, with the same checkpoints, changed no batch.
- The upgrade from 594437d with items pending: up to the relays' start, back, and then to the end. Each of 368 items was included once.
- Bug 730's case, before the fix of 781.

By reading, the fix of 759 keeps the promised order. In virtual time its case passed with a log of up to 15,000 copies of one record.
The fixes of 716, 717, 731, 732, 735 and 760 were read, and not played.

## The tests

| test | verdict |
| --- | --- |
| Bug 758's two | Each fails with its part of the fix turned off. But the node's test passes if the node puts no piece back, so no test covers that call. |
| `TestNoStartLosesAFileThatItCannotRead` | Stricter for batches, since the bytes must remain and not only a name. Any other file may now be renamed, but both items must still become final. |
| those of `deposit` | They only gained an argument. |

Five tests of whole nodes were set to run 60 times on busy cores. Three passed every time. Two reached the run's limit of six minutes, with no failure before that.

A trial had the node's test of 758 ask for the old batches. It failed with the fix too, and was dropped: that test keeps only one piece of three.

## Not followed up

- After a reorg and a restart within one block, `pieces/replaced` may keep the dead branch's piece, which a fork's cure would then put back.
- Answers for old segments have changed on the wire, and the protocol is still 7.
