# Bug 721: four slips in the operator's commands

**Found by** an independent test of the operator's procedures. The first two were run, and the others read.

| how it showed | the fix | test |
| --- | --- | --- |
| `genesis --relays`, run again without genesis.json, wrote a new genesis and new settings, and then failed at the old key. | It looks for keys and settings before it writes anything. | `TestGenesisWritesNothingBesideAnotherNetworksKeys` |
| `keygen > relay0.json`, run twice, left the public half empty, and nothing could print it again. | It still fails, and prints the public half of the key that is there. | `TestKeygenRunAgainFailsButPrintsTheSamePublicHalf` |
| `roster sign` rewrote the request in place, so a failed write lost the earlier signatures. | It syncs a new file, and renames that. | `TestSignNeverWritesOverTheSignaturesSoFar` |
| `roster submit` checked that a staying builder has every batch only before the exit queue. The operator may delete the leaver's folder on its word, 256 s later. | It checks again before it succeeds. | `TestSubmitDoesNotSucceedWhileTheLeaverMayHaveTheOnlyBatches` |

**Cost.** `sign` must be able to write to the request's folder.
