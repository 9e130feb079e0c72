# Bug 55: a builder in doubt waits for every other (open)

**Found by** the review at 2efa78f.

**How it shows.** A builder whose disk is old or empty waits for every other before it votes, so the chain can stand still with under a third down. `scenarios/restored-builders.toml`, on real processes, shows it.

**Cause.** Only builders hold votes, so one that has forgotten its own must hear from all who could have seen them. The absent one may hold its precommit, and nothing that it can reach says whether it does. [restored-builders.md](../restored-builders.md#the-chain-must-stand-still) has the argument.

The wait ends by itself when the last has answered, or the chain goes on without this builder, and the status names those that it has not heard from. No way to shorten it has been built. These were weighed:

| idea | why not |
| --- | --- |
| Go on once the relays' survey is done, since no witnessed batch can then be replaced, and nodes [go over by themselves](bug-94-unwitnessed-branch.md). | It is a second signature whenever the absent builder has the first. |
| Skip the few seconds for which it lets the chain try without it, once all have answered. | In those a vote that was on its way reaches a witness. It would not shorten the wait for the absent. |
| Save votes at relays. | See below. |

**Why votes at relays would only move the halt.** This is an argument, and nothing was built. A builder in doubt may stop waiting only if the relays' silence shows that it did not vote.

- If it may vote without them, their silence shows nothing: it may have been cut off from them, and have voted, and the absent builder has that vote. It must wait as it does now.
- If it may not, the chain stands whenever 45% of the relays are out of reach, with every builder up and every disk whole. That breaks the same promise, with fewer faults. And the chain could no longer remove those relays.
- If relays do show a precommit, its block may be only at the absent builder. The others are bound to it, and [wait for that builder](bug-56-locked-on-a-lost-block.md) all the same.

**Attacked** on paper, by someone who did not write it. The first argument holds while only builders hold votes. Another found a gap in the second: its first two cases are not all that there are. A builder could release a vote once either a quorum of the relays or every other builder has synced it.
The chain would then stand only when 45% of the relays and a builder are away together, when [nothing is served anyway](bug-100-most-relays-away.md). But silence would then have to come from a builder too, and one with an old disk, or a hostile one, is as silent as one that never had the vote.
The third case stands as well. So the conclusion holds: that narrows the wait, and doesn't end it.

**Left to try.** Nothing that ends it. Whatever else is asked, the absent builder may hold a precommit and the only copy of its block. Votes at relays, always or under a promise of some seconds, would shorten the wait in other cases.
But a builder would then sign on the silence of others, which an old disk or a liar can cause, and we don't buy progress with a chance of a second signature. Neither was built.

**In churn the wait adds up.** In the script `fates-in-churn`, all four builders come back on old or empty disks within 40 s. Each further fault starts their waits again, and faults come every 2 to 6 s.
So the chain stood for 67 s, until 7 s after the last fault. The judge counts the longest stretch with under a third away, which was 17 to 25 s, as at e9d4227. That script now has this bug's mark.

The argument was checked again, and stands. The status now gives the remedy beside the absent builders, as `TestOperatorsGiveUpOnABuilderThatNeverTestifies` checks.

**Items expire in that halt.** In four later runs of `fates-in-churn`, on real processes, the judge counted 432 to 476. In one, batch 7 was decided at 22 s and batch 8 at 92 s, and the last fault ended at 80.4 s.
The logs of another show the waits above throughout: each builder in doubt waits for one that is away, or gives the chain its 5.8 s, and the next fault begins that again.
The halt also outlasts the 10 s of repair that promise 66 allows. `never` takes a witnessed batch, so two runs had 2 and 19 fates that were still `unseen` 25 s after their expiry. Those that we read were asked for at 90 to 93 s. The script's mark now names and caps both kinds.
One run also lost a batch, which is [bug 905](bug-905-final-though-never-dealt.md).

**Builders on copies wait too,** since the fix of [bug 863](bug-863-a-copy-votes-twice.md). So in `most-builders-forget-a-decision` three builders no longer go on without the fourth. In one run the chain stood for 32.5 s, and 41 items expired. That script now has this bug's mark.
