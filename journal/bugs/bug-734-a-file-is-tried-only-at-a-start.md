# Bug 734: a running node never tried an unreadable file of items again (closed)

**Found** in the fix of [bug 605](bug-605-numbers-used-twice.md). [An independent test](../reviews/review-of-storage.md) showed it in virtual time, on a real store.

**How it showed.** A relay can't read a file of its log at a start. The error passes two seconds later, and the file is whole. Its items were not carried, so they expired unless the relay was restarted, a peer had them, or clients sent them again.
The same went for a checkpoint and a builder's replicas.

**Cause.** Only a start reads the log. A relay's machine takes what was recovered once, before it gives out any number or name.

**Fix.** A node tries each such file every second, and begins a new life when one reads to its end, as it does to change branch. So there is still one way to take up a file.
The pause doubles with each such life, so a file that fails at every start and reads in between costs six restarts in two minutes, and then ever fewer.

**Considered.** Refusing to start is [bug 33](bug-33-unreadable-sector.md).

**Cost.** One restart within the process: the node drops its links, and a relay refuses items while it drains. Only a node that has met a read error pays it.

**Tests.** `TestARunningRelayTakesUpAFileWhoseReadErrorHasPassed` and `TestARunningBuilderTakesUpReplicasWhoseReadErrorHasPassed` fail without the fix. `TestAFileThatFailsAtEveryStartDoesNotKeepARelayFromServing` has the bound.
The first was a test of the relay's machine, which reads no files. It now runs a whole node, and has a checkpoint as well.
