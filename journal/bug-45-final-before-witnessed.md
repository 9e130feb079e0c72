# Bug 45: final stories and checkpoints named a batch that nobody had witnessed

**How it showed.** Two relays of three could not save notices. The third said `included`, final, of a batch that the builder would not serve. When such a batch was then replaced,
the story stayed wrong, and `verify` refused the real chain under that node's checkpoint.

**Cause.** A relay asked only whether the ending was on its own disk. It had no way to know what was witnessed.

**Fix.** Builders pledge what is witnessed to each relay, by the means of [bug 1](bug-01-witnesses.md), and a relay takes the word of over a third of them. A story ends only by a witnessed batch: by a notice if the relay
has every one from it to a witnessed one, and otherwise by a verdict or a search. Checkpoints and the roster's `tip` name the newest witnessed batch. A relay whose builder holds the pledges back links to another.
`decided`, and `included` with `"final": false`, still come early, and say so.

**Tests.** `TestAStoryIsFinalOnlyOnceItsBatchIsWitnessed`, `TestAVerdictCountsOnlyOnceItsBatchIsWitnessed`, `TestOneRelayOfThreeWitnessesNothing`, `TestARelayTakesNoOneBuildersWord`.

**Cost.** `final` comes up to six Beats later, and not at all while 45% of the relays are away. `tidewater checkpoint` waits as long.

**What is left.** A relay that has had no builder for 12 ticks goes by a third of its peers, who may be hostile: `TestPeersCannotMakeARelayWithNoBuilderTakeABatchAsWitnessed` is expected to fail. Without that rule such a relay would end no story. Its peers could carry the builders' pledges to it, which was not tried. A hostile builder may show a verdict from a replaced batch that is too old for the relay to have the true notice.

**Attacked** by someone who did not write it. A builder that passed on old pledges, slowly, kept its relay from ever suspecting it: at height 119 the relay took 15 as witnessed. It now has 12 ticks to bring what the relay's peers
already had. `TestARelaySuspectsABuilderThatDolesOutOldPledges` fails without that. The fix also caused [bug 96](bug-96-lost-on-a-builders-word.md).
