# Are the changed tests as strict as they were?

A fault test may be replaced only by one as strict, and someone who didn't write the change must check that. This is that check, of every test, check, attack and CI step
that existed at `5569dfb` and had changed by `e6ddfbd`. It was done by reading the differences. Only what was mended was run, and no bug was planted to try it.

## Looser, and still so

| what | verdict |
| --- | --- |
| The audit counts a builder that lost its disk as down | **Not granted.** The targets say that the chain goes on while under a third are hostile, down or starved, and `restored-builders` stands still for 12 s with one of four down. The check is new, so nothing that once failed now passes, and to vote sooner would be unsafe. But the reading came after the scenario failed, and by the targets' words it is a miss. It has since been removed, and the scenario fails. |
| `forks --hostile` passes a halt that operators end | **Not granted,** though it is new too. In [100 seeds](../results/forks-hostile-1.txt) they gave up on the hostile builders 36 times, and released locks 3 times. Each is counted in its output. |
| `TestARelayThatGoesUnheardInAnOverloadIsAdrift…` | **Deleted with its rule,** both of this version. No bound of the audit moved, but [the two seeds that the rule had mended](../waiting.md) have lost their mend. |
| The audit takes `lost` for an answer after a rollback | **Looser, and within promise 2,** which owes an item only until it expires. It passes only from 2 ticks before the expiry, and not if the ending had been told before the copy was taken. The item's pairs are judged as before. An ending that nobody had asked about is presumed to be missing from the copy. A relay that has said `lost` may no longer change `included` to `expired`, which is stricter. |
| Conformance lets a builder prove to a relay | **Looser, by design:** only an export of that relay's own column, and promise 4 is counted as before. |
| The audit's other new excuses | **Granted,** each by a sentence of the targets: hostile and slow builders, what a hostile relay turns away, a full disk, and what is presumed held on processes. |

## Looser, and mended

| what | what had gone, and is back |
| --- | --- |
| `forks` | Its operators could release the locks of a halted chain, and the seed then counted as recovered. With no hostile builder and no lost batch, that is `STUCK` again. |
| `TestABuilderGetsAPatchATickHoweverItAsks` | Its successor, `TestABuilderThatKeepsAskingIsProvenToOnceATick`, had no redials, no lower bound, and 4 ticks for 20. |
| `TestACellIsAskedOfOneBuilderAtATime` | Asking all after one has failed is the new design, but nothing bounded how often. Now once a tick each. |
| `TestTheLargestHonestOfferFits` | It was deleted. The old offer is over today's budget, so it is back with the largest that is within it. |
| `TestAStuckProverRefusesAndNeverQueues` | It let items wait, and never saw them answered. |
| `TestWithEveryBuildersDiskLostARestartedRelayStillWitnessesTheChain` | The chain now goes on, as it should. But only one lost height was checked for a second batch, and no test was left of `tidewater_chain_not_voting`. |

## As strict, or stricter

| what | why |
| --- | --- |
| the scenarios that came with the targets; `TestOldDisksDoNotBringBackAnOldSetOfBuilders` | The same, byte for byte. No other scenario was changed either, and the search's seeds draw what they drew. |
| `TestACellThatOneHonestBuilderHas…` | 2 ticks however many lie, where each had cost one more. |
| `publish`, `fetch`, `TestMessagesSurviveTheWire` | A builder's first offer has lost its exemption, a source has a builder's small share, and a message over the budget must be refused. |
| `fold` | The same assertions. The helper now makes the plan that `Start` used to make, so the mesh's own plan is tested only from outside. |
| the relay's other admission tests | An item may be held, but a held one counts as no success, and a new test has each answered in time. |
| `TestEachTickOfASeatIsOneTerms` | Two rows were reversed: a term that the node has not heard of is void. A new test shows that an honest newcomer is still covered. |
| `TestAPartOfANoticeKeepsBuildersFromItsHeight` | Its successor goes on from the part, and the council still fails a second signature at or below that height. |
| `TestWhenARecoveringBuilderMaySign`, `TestSeedsDrawWhatTheyAlwaysHave` | Only more cases. The old families' hashes are the same. |
| `verify`'s tests, the guide's, `TestOnlyTheHeadsOwnBatchMatchesIt`, `TestABuilderThatHangs…`, `TestAProverThatBurnsNothing…` | `Final` needs a checkpoint; 8 changes for 6; one more forgery; one call at once; one more cheat. |
| `forks` deletes `SEAT` | With the mark a builder would not start, which another test shows. Without it the fault is the old one. |
| `AwaitReady` takes `disk_failing` for a return | Otherwise a full disk would excuse a relay's pairs, as it never did. |
| `TestReplayedClientHellos…`, `TestMessagesArriveInOrder…` | A skip is gone. The receiver now paces proofs too, so a test that sends 100 at once lifts that at both ends. |
| `TestAMeasuredBuilderFallsBehindItsOwnSteps` | New in this version. It asks the same of a tenth of the slowdown. |
| the audit's test helper ignores `stood still` | That check is new, and hand-made records have only the batches that they are about. Its own test and every run have it. |
| the audit's other changes | Repair, a thin line, a delay, lifetimes, a relay's first answers, redials, whole sets and the prover's bill are all narrower. |
| the attacks | None was removed. `huge-offer`, `held-pulls` and others now keep within the budget, and `unprovable` sends builders no pulls, since either would now end the link at once. |
| `.ci/run` | No step was dropped. Some run side by side, and each still fails the whole. |

## Afterwards

`forks` seed 3 replaced a batch that nobody had heard of, which is conceded. The builder that had the first copy came back, raised the alarm and waited for its operator, as it should.
But the harness's operators acted only when the whole chain stood still, so the seed was `STUCK`. They now answer the alarm too. A second reader found that a false alarm could then pass,
so an alarm with no replaced batch fails the seed. Of 24 runs of that seed, 6 took this path.

## The fourth version

The same check, by someone who wrote none of it, of all that changed from `bbea33d` to `0de8783`.

### Looser, and mended

**Thirteen scenarios had lost their aim, and nobody had edited them.** Since `d7e0157` a sharded network deals out its feeds differently, so "builder 0" was no longer relay 0's builder.
Printing each victim's builders under both dealings showed it. `TestScenariosStrikeTheBuildersThatTheyMeanTo` now pins eleven of them, and two that were spared by luck. No seed, load or limit has moved.

| scenario | what it had become | now | simulated |
| --- | --- | --- | --- |
| `3-every-link-censors`, `no-word-from-anybody`, `no-place-at-a-builder` | The surrounded relay's builder was honest, and stayed up. | builder 2, 2, 1 | pass |
| `a-slow-leak…`, `two-builders-outvote-a-clock`, `flapping-builders…` | One of its two builders was honest. | builders 1-4 | pass |
| `builders-push-out-an-honest-one` | Three of its first four lied. | builders 3-6 | passes |
| `a-leech-keeps-a-builder-unready` | The leech fed neither builder that restarts. | relay 4 | passes |
| both `slow/2-one-shot-covers` | The hostile feeds of one builder were spread over all ten. | the victim's builder's feeds, as many in each shard | pass |
| `open/an-idle-relay-learns-too-late`, `open/seed-3000350…` | The victim's builder was honest. | builder 2, 1 | **still fail** |
| `open/a-lane-of-censors` | One victim of twelve had a hostile builder, where five had. | builders 2-4: three have | **still fails, at 11.0 ticks** |

No victim of the last now meets two censors in a row. Of five triples that were tried, four pass, and the one that fails was kept.
A scenario that the search drew has no stated aim, so all 37 sharded regressions were also run on today's code with the old dealing. One failed, `seed-9020124`, with refusals 6 ticks after an overload.
It was found under the new dealing, so that is one more miss of promise 5, and not the old one back.

**Nothing bounded how long a builder may keep a batch from clients.** The observers date a batch by its `decided` event. For timestamps and for promise 3 that is the same instant as before.
But "the chain goes on" had thereby meant that clients get batches, and now passed however late they did. The audit now allows 20 ticks from `decided` to the first listing, while over two thirds of relays and builders are up and uncut.
Its first draft failed `restored-builders`, for a batch whose only copy was on a builder that was down, so it asks this only while a builder that had the batch stays up. The conformance suite has no such bound yet.

### Looser, and still so

| what | verdict |
| --- | --- |
| `.ci/run` expects `restored-builders` to fail | **A fault test that fails, and a step that passes.** It hides nothing new: the audit had excused that same halt, and any other violation, or a second, or none, fails the step. But the system misses the target, and is not mended. |
| `bench` asks once more for a refused seal | **Looser.** A refusal used to fail the run. It is a benchmark and no fault test, the refusal is one that the API allows, and the time of both tries counts. Retries are not reported. |
| `place` keeps 0.025 core more for each relay | Easier for runs on machines, which get more of them. No bound of the audit moved. |

### As strict, or stricter

| what | why |
| --- | --- |
| `TestTheChainGoesOnWhileUnderAThirdAreAway`, and the audit | Stricter: a wiped builder no longer counts as down. |
| `forks` gives a twin a relay | Only where the twin could not otherwise vote, so the attack is stronger. It draws no random number. Replacing a batch that was served is now a fork, which is stricter. |
| `TestOnlyABuilderThatWasLeftLongEnoughAgoIsForgiven` | The same assertions, of relay 0's builder under the new dealing. |
| four scenarios moved from `open/` to `regressions/` | The same but for a comment. CI now runs them. `no-word-from-anybody` lost its aim afterwards, and passes with it back. |
| the search's gangs | Only a draw that did not parse is replaced. The pinned hashes are the same. |
| `no-credit`, `all-credit` | They now lie in loans too. |
| the observer's `batch.Open` | The checks of `Verify`, with one hashing. |
| the simulator's clients say when they sent | As the Go client does. A client that doesn't is still refused just after a stall, and the simulator no longer shows that. |
| `TestHeapGrowsWithinItsBudget`, `fetch`, `backfill`, `export`, `credit`, the shaper, conformance's messages | New arguments and more cases. The old expectations stand. |

### The two mends above, read by somebody else

| what | verdict |
| --- | --- |
| `4ec0f91`, which aimed thirteen scenarios again | **Stands.** The feeds were dealt once more from docs/protocol.md alone. Wherever relay 0 is the victim, its first builder is one that the scenario strikes. The 90 and the 62 hostile feeds are all builder 9's, as many in each shard, and get no load. `a-lane-of-censors` is weaker than it was, as the table says, and still fails. |
| `4882ec8`, which bounds the wait from `decided` to a listing | **Stricter,** since it only adds a check. It asks only that *some* builder lists the batch, and the simulator skips it. Conformance now asks it of each builder. |

## The fifth version

The same check, by someone who wrote none of it, of all that changed after `5bbbc11`. It was done by reading the differences. No existing scenario was edited, and no step of CI was dropped.

### Looser, and rightly

| what | verdict |
| --- | --- |
| `bb31783`: the traitors' draws bound refusals only outside overloads | **Looser, where the old bound contradicted the targets.** What hostile relays really inject counts towards an overload, whose excess must be refused. Promise 5 still judges those refusals, and a run with no overload is judged as before. The pinned hashes show that nothing else in a draw changed. Its 22 seeds are mended by a reading, and not by the system. |
| `776d31d`: an honest builder may say that a cell is gone, if a block has it | **Looser for the control, and stricter for the attack.** The protocol requires that message. |
| `fd58981`: the simulator doesn't charge a loop for a notice's bytes | **Cheaper, and true to the code.** A part is encoded once for each shard and kept, and a link queues it without a copy. That one encoding is now free, where it was charged for every feed. `--measured` runs are unchanged. So `rated-waves` passes because the model was corrected; the system was not changed for it. |
| `c03a567`, `974e2f4`: the model of consensus takes each trip under the faults of its moment, and none for a lone builder | **Kinder when a delay ends, and harsher when one begins.** Both are nearer to the engine, and no bound moved. Their six seeds were the model's failures. |

### As strict, or stricter

| what | why |
| --- | --- |
| the siege | More attacks, and all in one mesh too. It no longer counts rows from before its start as late, and those never had cells. Its heap is now the peak. |
| `private-blocks` | A new attack, which the search leaves out, so its seeds draw what they drew. |
| `TestALongerRouteIsNotTakenForAQueueForEver`, the test of a block's shares, the council's harness | A clock that is now read, and new arguments. The old expectations stand. |
| conformance's `batches_are_kept` | With no chain it ignores a 404 that was answered before the listing, which can't show a loss. Every later one still fails. Its author did not review it: another did. |
| `chaintest.Wrongs`, the tests of a hostile proposer and of `verify`, and the browser's | Four more wrong blocks and more cases, for a block's order. None was removed. The page now signs, and its old assertions stand. |
| conformance takes an order after a batch's parts | As section 6 now has it. Any other trailing bytes still fail. No scenario there has an order but the default. |
| `private-cells-and-greedy-builders` moved from `open/` to `slow/` | The same, byte for byte. CI runs neither folder. |
| `.ci/run` | `examples` has two more parts, side by side, and each fails the whole. |
| `empty-set`, and two scenarios in `open/` | New, and known to fail. The search leaves that attack out, so it can't count those failures. |
| conformance's `no_false_alarm` | It lets a node report a twin of a peer that restarted while that node was paused, since the check's own tap then replays a dead process's hello. A forged twin is still caught. Its author did not review it: another did. |

**A batch that only a dead builder had.** In `restored-builders` a batch is often decided just before its three holders go down, two of them to old disks. The fourth builder returns, hears its notice, and announces it.
The audit took that for having it, and failed 8 runs of 9 because nobody listed it until its only copy came back. Now the audit follows who could have had a copy, by the faults alone, and a builder owes the batch from when it could.
Its reviewer found that the first version let two cases through: a copy at second hand, and a voter that died just before the result. A second reviewer found two more, a late timestamp and an overlap of under a tick, and gave their mends. All four are now tests.
