# Are the changed tests as strict as they were?

A fault test may be replaced only by one as strict, and someone who didn't write the change must check that. This is that check, of every test, check, attack and CI step
that existed at `5569dfb` and had changed by `e6ddfbd`. It was done by reading the differences. Only what was mended was run, and no bug was planted to try it.

## Looser, and still so

| what | verdict |
| --- | --- |
| The audit counts a builder that lost its disk as down | **Not granted.** The targets say that the chain goes on while under a third are hostile, down or starved, and `restored-builders` stands still for 12 s with one of four down. The check is new, so nothing that once failed now passes, and to vote sooner would be unsafe. But the reading came after the scenario failed, and by the targets' words it is a miss. It has since been removed, and the scenario fails. |
| `forks --hostile` passes a halt that operators end | **Not granted,** though it is new too. In [100 seeds](../docs/results/forks-hostile-1.txt) they gave up on the hostile builders 36 times, and released locks 3 times. Each is counted in its output. |
| `TestARelayThatGoesUnheardInAnOverloadIsAdrift…` | **Deleted with its rule,** both of this version. No bound of the audit moved, but [the two seeds that the rule had mended](waiting.md) have lost their mend. |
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
