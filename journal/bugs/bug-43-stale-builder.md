# Bug 43: a builder that was behind denied what was final

**Found by** the review at 2efa78f.

**How it showed.** After a pause or a cut a builder answered 404 for final batches and included items, gave short lists and an old `latest`, and called included items `covered`.

**Cause.** It found out once, at its start, whether it had caught up. A story from the pool didn't ask at all. A batch that it had skipped counted as applied before the chain had given it up.

**Fix.** Every answer that denies something needs a moment within the last five ticks at which a quorum of the builders knew of nothing witnessed beyond what this one has. Beats are dated by their echoes, so those that
waited out a pause don't count. A skipped batch is awaited until the next block. Witnessed batches, and their items, are served regardless.

**Tests.** `TestABuilderThatIsCutOffDeniesNothingAndServesWhatItHas`, `TestABuilderIsCurrentOnlyAsOfWhatAQuorumHasSaid`.

**Cost.** A builder can't tell a halt from a cut, so while a third of the builders are down the rest answer 503 for lists, `latest` and pending items' stories. Proofs and the pool are served as before.

**Attacked** by someone who did not write it, who found two more ways; and then by another, who ran a third that had been only reasoned. Each test fails without its mend.

| how it showed | the mend | test |
| --- | --- | --- |
| One builder had the relays' last pledges just before a cut took it and them away, and served batch 3. The other three had that batch, could not count its witnesses, and for 20 s gave lists that ended at 2. | A quorum's word does only for the time before this builder had a batch that awaits its witnesses. After that it takes every builder's. | `TestABuilderIsNotCurrentWhileAnotherHasCountedMoreWitnesses` |
| A builder woke from a pause, and went by three that had just been wiped. | A builder's word doesn't count if it names nothing witnessed while this one has something, or has a higher notice. | `TestBuildersThatHaveForgottenMakeNoOtherCurrent` |
| The same, but it had slept since before anything was witnessed. | A Beat says that its builder has nothing witnessed and has yet to survey the relays, and then doesn't count. That adds no byte. | `TestABuilderThatSleptThroughTheWholeChainGoesByNoneThatHasForgottenIt` |

That costs a 503 for lists while a builder is away and a batch has awaited its witnesses for over five ticks.
