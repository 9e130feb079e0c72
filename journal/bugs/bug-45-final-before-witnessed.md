# Bug 45: final stories and checkpoints named a batch that nobody had witnessed

**Found by** the review at 2efa78f.

**How it showed.** Two relays of three could not save notices. The third said `included`, final, of a batch that the builder would not serve. When such a batch was then replaced,
the story stayed wrong, and `verify` refused the real chain under that node's checkpoint.

**Cause.** A relay asked only whether the ending was on its own disk. It had no way to know what was witnessed.

**Fix.** Builders pledge what is witnessed to each relay, by the means of [bug 1](bug-01-witnesses.md), and a relay takes the word of over a third of them. A story ends only by a witnessed batch: by a notice if the relay
has every one from it to a witnessed one, and otherwise by a verdict or a search. Checkpoints and the roster's `tip` name the newest witnessed batch. A relay whose builder holds the pledges back links to another.
`decided`, and `included` with `"final": false`, still come early, and say so.

**Tests.** `TestAStoryIsFinalOnlyOnceItsBatchIsWitnessed`, `TestAVerdictCountsOnlyOnceItsBatchIsWitnessed`, `TestOneRelayOfThreeWitnessesNothing`, `TestARelayTakesNoOneBuildersWord`.

**Cost.** `final` comes up to six Beats later, and not at all while 45% of the relays are away. `tidewater checkpoint` waits as long.

**A relay with no builder** went by a third of its peers, who may be hostile. Now what a peer says only makes it ask. It sends a search with no items, which peers pass on towards a builder, and each builder's denial names its witnessed batch
under the tag that only those two can make. So no relay's word counts anywhere. `TestPeersCannotMakeARelayWithNoBuilderTakeABatchAsWitnessed` and `TestARelayWithNoBuilderEndsAStoryOnlyOnTheBuildersWord` fail on the old rule, and
`TestARelayWhosePeersHaveNoBuilderEitherHearsWhatIsWitnessed` covers two hops. That costs such a relay a search for each block, in which its peer's builder asks all the others, and about 25 bytes in each denial; the load was not measured at full size.
Where no peer will pass a search on, or too few builders are in reach, its stories stay not final.

**Attacked** by someone who did not write it. A builder that passed on old pledges, slowly, kept its relay from ever suspecting it: at height 119 the relay took 15 as witnessed. It now has 12 ticks to bring what the relay's peers
already had. `TestARelaySuspectsABuilderThatDolesOutOldPledges` fails without that. The fix also caused [bug 96](bug-96-lost-on-a-builders-word.md).

Another attacked the searches through peers. A link carries one inquiry at a time, so a hostile relay that sat on one blocked every link behind it for good: the asker never heard what was witnessed, though its peer had since found a builder.
A relay now answers empty after 40 ticks. `TestAPeerThatSitsOnASearchCutsNoRelayOffFromTheBuilders` fails without that. By reading, no relay can change or make up a denial's mark, and an old one only names an older batch.
