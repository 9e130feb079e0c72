# Bug 35: a relay that left could take accepted items with it

**Found by** the review at 2efa78f.

**How it showed.** A relay was stopped and signed its leave. The other nodes restarted before the next block, and the item's only copy was on a disk whose key would not start.

**Cause.** "Handed on" meant that one builder had the last segment, in memory.

**Fix.** It means that each item is included or past its expiry. That can take longer than a stop should, so SIGUSR1 has a relay refuse new items and go on, and its status says when it may be stopped. The folder is marked at that stop, so a kill at any point leaves a key that won't sign.

**Test.** `TestARelayHasHandedOnOnlyWhatNoRestartOfTheOthersCanLose`. The guide's commands, and conformance's `roster`, use the signal.

**Cost.** One more step to leave or change a key. It takes a block or two, and up to 120 s if the chain stands still. Systems without SIGUSR1 must stop the relay when it is idle.

**Attacked.** Someone who did not write it read it, and ran only its tests. An item counted as handed on once a notice included it. Since [bug 94](bug-94-unwitnessed-branch.md) that batch must be witnessed.
