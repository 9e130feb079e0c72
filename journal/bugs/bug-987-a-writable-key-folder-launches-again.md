# Bug 987: making the keys' folders writable can launch a second history (open)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A network ran with read-only folders for its keys, lost every node's folder, and waited. Once the keys' folders were writable, it began a second chain with no operator's word.

**Cause.** A builder took a missing launch mark for a launch whenever it could write one now.

**Fixed in part.** A builder that starts empty and can't write the mark notes that in `chain/origin`, and goes on waiting for `--renew` after the key's folder changes. So a true launch that began with a read-only folder needs `--renew` too.

**What is left.** If the folders are lost, and the keys' made writable before the next start, every file is as it was at the launch. No node can tell the two apart. Only an operator's word at every launch would end that.

**Test.** `TestAKeysFolderThatBecomesWritableIsNoOperatorsWord` fails without the fix. Its last step is expected to fail.
