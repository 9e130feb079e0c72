# Bug 1051: an interrupted `keygen` or `genesis` left an empty file (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A kill at either command's write, or a full disk at that of `genesis`, left an empty file. The next try refused to replace it. Nothing was lost.

**Cause.** `Key.save` and `Genesis.Save` wrote under the final name, and the second never synced. `genesis --relays` wrote the genesis file before the keys.

**Fix.** `text.Writer` syncs a file under another name, gives it its own, and syncs the folder. A key gets its name by a hard link, which replaces nothing. `genesis --relays` writes the genesis file last, and removes its keys and settings if it fails.

**Cost.** A kill can leave a hidden `.partial` file. A killed `genesis --relays` can leave whole keys, which the next try names and will not replace. On a file system with no hard links, a kill between two system calls can still leave an empty key file.

**Test.** `TestAKeyHasItsNameOnlyOnceItIsSynced` and `TestAGenesisFileIsNeverWrittenInPlace` fail without the fix. `TestALocalNetworkIsWrittenWholeOrNotAtAll` checks the order.
