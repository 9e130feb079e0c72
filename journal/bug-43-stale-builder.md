# Bug 43: a builder that was behind denied what was final

**How it showed.** After a pause or a cut a builder answered 404 for final batches and included items, gave short lists and an old `latest`, and called included items `covered`.

**Cause.** It found out once, at its start, whether it had caught up. A story from the pool didn't ask at all. A batch that it had skipped counted as applied before the chain had given it up.

**Fix.** Every answer that denies something needs a moment within the last five ticks at which a quorum of the builders knew of nothing witnessed beyond what this one has. Beats are dated by their echoes, so those that
waited out a pause don't count. A skipped batch is awaited until the next block. Witnessed batches, and their items, are served regardless.

**Tests.** `TestABuilderThatIsCutOffDeniesNothingAndServesWhatItHas`, `TestABuilderIsCurrentOnlyAsOfWhatAQuorumHasSaid`.

**Cost.** A builder can't tell a halt from a cut, so while a third of the builders are down the rest answer 503 for lists, `latest` and pending items' stories. Proofs and the pool are served as before.

**Attacked, and one case is open.** In `two-builders-rolled-back`, played by someone who did not write the fix, one builder had the relays' last pledges just before a cut took it and them away. It served batch 3. The other three had that batch, could not
count its witnesses, and were a quorum, so for 20 s they gave lists and a `latest` that ended at 2. `TestABuilderIsNotCurrentWhileAnotherHasCountedMoreWitnesses` shows it, and is expected to fail.
The cure would be a 503 from a builder that has held an unwitnessed batch for five ticks. It was not tried: witnessing often takes nearly that long, so it needs measuring under load.
