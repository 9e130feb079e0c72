# Bug 51: an embedded engine's commit was served before it was synced

**Found by** the review at 2efa78f.

**How it showed.** After 7 of 15 aimed kills, the rollup's sequencer signed a second block at a height whose first commit it had served at `GET /v1/roster`.

**Cause.** `Finalize` gave the commit to the roster, which shows it to anybody, before it wrote the notice. A lone sequencer keeps no other record.

**Fix.** The notice is written first. Only an amendment goes before it, since a start needs that to verify the notice; a network with its own engine has none. In 5 aimed kills afterwards there was no second commit.

**Test.** `TestACommitIsShownToNobodyUntilItIsOnTheDisk`, in `internal/world/engine/validator`.

**Cost.** None.
