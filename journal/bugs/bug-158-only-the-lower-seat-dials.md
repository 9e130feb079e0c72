# Bug 158: a mistyped address halted a small chain for good

**Found by** a tester of the operator's tools.

**How it showed.** The last of two or three builders was moved to an address that nobody could reach. Every node was ready, and no block was made, so no request could move it back.

**Cause.** Only the lower seat of a pair dialled for consensus.

**Fix.** The higher looks every 2 s, and dials if there is no stream.

**Test.** `TestTheChainGoesOnWithABuilderThatNobodyCanDial` failed before. In the tester's run with three builders, the chain now goes on and grants the move back.

**Cost.** A builder that is down is also dialled by the seats above it. If two dials cross, the lower seat dials again after 250 ms.

Calls still went only to the address, which was [bug 176](bug-176-a-builder-that-nobody-can-dial.md).

**Attacked** by a tester who did not write it. On real processes the chain went on after a move or a join with a mistyped address, with two, three and four builders. With two or three it halted for good once another builder restarted, in three runs of three, since testimony is still fetched only by dialling; a lone builder halted at its own restart (bug 176).
