# What the review only read

The review at 2efa78f ended with suspicions that it had not run. This is what came of each.

| suspicion | verdict | by |
| --- | --- | --- |
| A sync after a failed one is trusted. | true: bug 104 | its test |
| Items are deleted before their stories are saved, with no report. | true: bug 105 | its test |
| "Handed on" is one builder's word. | true: bug 35 | its tests |
| A replaced relay says `covered` of void items, and adopts them from its disk. | true: bug 38 | its tests |
| A builder whose backfill failed once answers 404. | see bugs 43 and 47 | reading |
| The consensus log is deleted before it is written again. | true: bug 8 | its tests |
| Hostile builders' junk fills the consensus log, and a panic is replayed. | true: bugs 2 to 8 | `TestWhatConsensusRefusesIsNotLogged` |
| One failed call to the only builder that has a batch gives it up. | true: bug 17 | `TestTheChainGivesUpNothingThatAnHonestBuilderIsServing` |
| The keeper indexes an empty list if its tip's notice is unreadable. | no longer: it uses the tip that it has in memory | reading |
| The wallets take silence for failure. | true: bug 91 | its tests |
| An embedded node has no checkpoint, and can't join. | true: bug 106 | its test |
| A seat's new holder inherits the mark of an equivocator. | true: bug 107 | its test |
| A hung prover delays a builder's stop. | true: bug 108 | its test |
| The validator holds its lock while it deletes a file. | true: bug 109 | its test |
| Genesis allows a block that CometBFT refuses. | true: bug 60 | its test |
| The roster can leave too few relays to feed the builders. | true: bug 59 | its test |
| The devnet's page, and profiles, are open to a rebound page or a tunnel. | true: bug 71 | its tests |
| Unproven answers are bounded only for each member. | true: bug 64 | its tests |
| The rollup waits for ever for a batch that is lost. | true, and right: it can't know its balances without that batch | reading |
| Whoever makes a genesis can find two with one ID, in about 2^32 hashes. | true; see bug 69 | arithmetic |
| With no chain, or blocks over a minute apart, long lifetimes fill the pool within the rating. | true, and as documented: the pool holds 62 s of 20,000 items/s, the rated load has 10 s pending, and `pool_items` raises it | a simulated run at 100 items/s with a pool of 62 s, no chain and lives of 105 s: 28% `pool_full` |
| `HEAD` on a batch reads the whole file. | true: bug 113 | its test |
| The quota of a link does not count TLS records of one byte. | true: bug 112 | its test |
| A clock that was learnt drifts until it is disputed. | true, and mended: bug 87 | `TestALearntTimeIsLearntAgainAsItDrifts` |
| A relay with a wrong clock can't learn the time while it reaches no builder. | true, and meant: hostile peers would say the same of a right clock (bug 9). It accepts nothing meanwhile | `TestARelayWhoseClockItsPeersDenyAcceptsNothingUntilABuilderTellsTheTime` |
| Keepers drop void copies on an amendment that is not yet witnessed. | true: bug 121 | its test |
| With 64 shards, rows that come when over 8 ticks old are never announced. | true: bug 111 | its test |
| Three builders that join one take its word for a liar's, and skip late batches. | true: bug 200 | its test |
| A wiped builder reports nothing missing while it asks what the others hold back. | true: bug 201 | its test |
| A holder that is slow to send its batches makes that count 0. | true: bug 202 | its test |
| A read that fails once leaves a replaced batch to be served. | true: bug 203 | its test |
| A builder that restarts more often than once a minute never prunes. | true: bug 204 | its test |
| A builder doesn't start if its folder of censuses can't be opened. | true: bug 205 | its test |
| No pieces are mended while the chain is halted. | true: bug 171 | its test |
| A new or wiped builder skips batches that were witnessed late. | true: bug 172 | its test |
| Hostile relays' recounts keep honest searches waiting for tens of seconds. | true: bug 124 | its test |
| `Follow(FromOldest)` misses the gap of a restart, if it has seen no event yet. | true: bug 195 | its test |
| With no chain, the example page forgets a payment that ends `undecided`. | true: bug 196 | its test |
| A relay whose new notices keep having holes begins its fetch of heads again each time. | true: bug 190 | its test |

Later leads about 404s, the pool, folders' names, false reports of damage and `batches_missing` were all true: see [their tests and fixes](answers-that-say-what-is-known.md).

Those who attacked the later fixes left these, and both are true.

- A group of relays that is wholly hostile could make a builder that rebuilds a batch hold 800 MB: [bug 933](bugs/bug-933-made-up-pieces-fill-a-builder.md).
- Connections within the limits of bug 115 take an idle relay to 165 MB, or 232 with TLS. At the rated load that is probably over 250: [bug 934](bugs/bug-934-strangers-pass-a-relays-memory.md).

The testers of the fixes from bug 119 on left these. They are from reading, or from one run that nobody has traced.

- A hostile search may have a builder read over a dozen batches (bug 124).
- `TestAnEndorsementDoesNotCostTheLogTheBlockOfALock` failed once on overloaded cores. That was the test's race, seen six more times in under 900 runs: it took a lock from before the traitors turned for the lock on its own block, and moved on before that block had come. The restart kept the block of the lock that the builder did have. The test now waits for its own block's lock.

The testers of the fixes from bug 168 on left these, likewise.

- After 150 s of hung syncs a relay's folder was over its bound, at 55 MB, in one run.
- Relays said `unconfirmed` with a full pool and no fault, in one run.
- On starved cores `relays-forget` broke promise 33 once. Its record was not kept.
- `roster submit` counts its patience in passes, and once took 30 s for its 10 (bug 181).
- A search for unknown items opens an index for each in each batch. With 1,000 batches not yet long served, a burst of 128 got 503, on busy cores.
- A relay whose inherited stories nobody can decide has builders search at every tick, until it shelves them.

The testers of the fixes from bug 195 on left these, from reading.

- A liar and a wiped builder may have another fetch the whole history, or say 503, for 13 minutes (bug 200). That is the recorded cost of its fix, and has not been run.
- An honest builder that breaks off twice beside a liar may not be asked for batches for up to 48 minutes (bug 187). No longer: that rule is deleted.

The testers of the fixes from bug 218 on left these, likewise.

- With one dead builder among four that were all wiped, the chain halts, probably by bug 55, and the status says that all have answered.
- After a growth from five relays to nine, with two founders down, `final` stood still and the status gave no reason. By reading it is bug 100.
- `Follow` doesn't notice missing heartbeats, and silently asks again after a 4xx. The Python wallet ignores `max_proof_bytes`.
- No Go test would fail if a node stopped reminding its heirs (bug 38), or recalling its witnessed batch (bug 214). A tester saw both on real processes.

A builder's check of a proposal ignores the round's timeout while its prover hangs. By reading that is true, and breaks no promise: such a builder can vote for no block anyway, it reports the hang, and the call ends after the documented 20 ticks.
