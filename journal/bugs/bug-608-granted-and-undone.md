# Bug 608: `roster submit` confirmed a change that was then undone

**Found by** an independent test of the chain, on real processes.

**How it showed.** With the relays down, `submit` said "now in force". The builders lost their disks, and the removed key had its seat back.
An operator who had overwritten a builder's key, as the guide said, was left with no quorum.

**Cause.** The command needed only a decided batch.

**Fix.** It waits until the node calls a batch final that has the amendment, and for a builder's seat the next batch too, on which the old key still votes.
The final batch must be of the branch that the command has verified. If it is of another, the command forgets its roster, and submits the request again.
`roster show` and `roster history` fail unless their last amendment is final. `--join` still takes decided amendments, since finality may need the node that joins; [bug 601](bug-601-accepted-at-an-undone-seat.md) covers that node.

**Tests.** `TestSubmitSucceedsOnlyOnceTheChangeIsFinal` and `TestSubmitTakesNoOtherBranchsBatchForTheChanges`. In the first script `submit` now times out.

**Cost.** A builder's change takes about a block longer. In two kinds of network, no change can be final until the changed node runs again:

- With one or two relays, the relay that moves or gets a new key must be started while `submit` waits.
- If every builder's key ends, as with a single builder, relays hang up before the old builders can count their pledges. `submit` then fails at once, and says to start the next builders and submit again.
  `TestTheGuideReplacesTheOnlyBuilderAndLosesNoBatch` and three plays of the outside check now take that step.

**Considered.** A builder that goes could succeed once its peers have hung up, as it did. But dead relays look the same, and the old key would then be the only one that can decide the lost block again.

**Tried, and not kept.** At first `submit` gave such a builder 10 s to hear more. No builder ran meanwhile, and three plays had 33 to 60 answers `unconfirmed`, where 8 to 16 are allowed.
