# Bug 988: a restart without `--checkpoint` forgot it (closed)

**Found by** a reading of the code, in an independent test of the operator's tools.

**How it showed.** Wiped nodes that waited for their checkpoint's batch were restarted without the flag, and were ready below it.

**Cause.** The checkpoint bound only the life that was given it.

**Fix.** The node saves it in `roster/witnessed/given`, and a start with no later checkpoint uses that one until the node has as high a witnessed batch. At first any checkpoint replaced it, and an independent test found that an old one in the settings did.

**Cost.** One more small folder. To give a checkpoint up, the operator deletes `roster/witnessed`, as the guide already said.

**Test.** `TestANodeRemembersACheckpointThatItHasYetToReach` fails without the fix.
