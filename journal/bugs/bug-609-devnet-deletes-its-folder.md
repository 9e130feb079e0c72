# Bug 609: `devnet --dir` deleted the network in its folder (closed)

**Found by** an independent test of the devnet, as a new user would run it.

**How it showed.** The README's command, run twice, replaced the first network's genesis, keys and disks, even while that network ran.

**Cause.** The devnet took any folder whose genesis was named "devnet" for its own, and cleared it.

**Fix.** It deletes nothing. If the folder has a `genesis.json`, an `endpoints.json` or `nodes`, it refuses, and says what to remove.
To go on with the old network would have been a new feature: its ports and shape are in its genesis, and the flags may differ.

The other commands with `--dir` were read. `run`, `bench` and `forks` delete only folders that they have just made, and `genesis` refuses a folder that has a genesis file.

**Cost.** A script that reuses a folder must now clear it.

**Test.** `TestADevnetLeavesTheNetworkInItsFolderAlone`. On real processes the first network now survives, stopped or running.
