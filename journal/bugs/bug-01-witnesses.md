# Bug 1: batches that were served as final were replaced

**Found by** the review at 2efa78f.

**How it showed.** One relay had been down. Everything stopped, the builders came back on old or empty disks, and that relay was back first.
They made new batches at heights that clients had been served, and `verify` called both versions final. Nobody was hostile, and no relay lost its disk.

**Cause.** A batch was witnessed by most of the feeds that were linked, and a starting builder heard out the feeds that were linked. One relay could be all of the first, and another all of the second.

## The fix, and why it holds

The missing invariant is that the two sets meet. The rules are in [the protocol](../../docs/protocol/finality.md#witnessed), and the code is `internal/protocol/witness`.

Both are now counted against the *jury*, which follows from the roster alone, and both need `q = ⌊(n + ⌊n/10⌋)/2⌋ + 1` of its `n` relays. So they share `2q − n > n/10`.

Say batch B at height h was witnessed, and a rival becomes final later. The two commits share an honest builder, so that one has restarted and forgotten B. It signed again either
because a batch was final that was sealed after its start, and then we take that batch for the rival and argue again; or after a survey. The survey shares with B's witnesses an honest relay that kept its disk. That relay
named h or more, and counted only once the builder had verified a notice as high, and as late. A builder signs nothing at a height for which it has a notice.

| | |
| --- | --- |
| hostile relays | A tenth may pledge what they have not saved, and deny what they have. One honest relay is left. Relays on old disks use up the same tenth: see [bug 135](bug-135-a-witness-that-has-forgotten.md). |
| hostile builders | They carry pledges, which are tagged with a secret that only the relay and the addressee have. A replay can't end a survey, since the answer has a number that the builder drew at its start. They can hold their feeds' pledges back: with 13 of 40, and a hostile tenth elsewhere, 2,300 of 4,000 are left, and 2,201 are needed. That leaves room for only 99 dead ones: see [bug 99](bug-99-pledges-held-back.md). |
| dead builders, builders with no feed | Relays are counted, and not builders. A pledge counts by whichever builder it comes. |
| shards | Every shard's part of a notice has the head and its commit, so the jury is of all shards. One that is cut off whole counts against. |
| too few builders | Relays for which no builder has a place are left out of the jury. The tenth is then a tenth of the rest. |
| a wiped builder with only genesis | It surveys the jury of genesis. So a later jury counts only once a quorum of each earlier one has saved the amendment that ended it. The survey then finds that amendment, and begins again with the next jury. |
| dead relays | The chain needs no witnesses, so it can remove them, and the removed are excused from that rule. If it is halted too, `--give-up-on-relays` excuses them from the survey. |

**What it assumes.**

- A relay that was removed while it was away, or given up on, stays away. If it returns and speaks to a builder with an old roster, it counts as a hostile one.
- B was witnessed before the survey. If it was decided before and is witnessed only after, the survey can miss it. Two quorums of witnesses meet too, and a relay looks for the notices between
  one pledge and the next, so it doesn't help to witness the rival. Where those are too old it fetches their heads, and it can't tell if those are lost or withheld. That is what is left of [bug 141](bug-141-a-relay-pledges-both-branches.md).

**Designs that failed, on paper.** Most of each builder's dealt feeds, at enough builders: a hostile tenth can be most of the feeds of seven builders, and with 13 hostile ones that is half, so no
threshold is both safe and live. Builders' own lists of the relays that have saved: one hostile builder could name them all. Relays' signatures: 2.4 KB each, for each block.

**Tests.** `TestARelayThatWasAwayCannotVouchThatTheChainHasNothingMore` and `TestOneRelayOfThreeWitnessesNothing`, on real nodes, fail without the fix. `TestNoSurveyMissesAWitnessedBatch` and the others in `witness` play the rows above.

**Cost.** While 45% of the relays are away nothing new is served, and a new or halted chain doesn't start. That is one relay of two, or two of four. A pledge is about 45 bytes: for each block, and at least every four ticks, a relay
sends one for each builder and gets as many, and a builder sends each other builder two for each feed. By arithmetic that is 0.9 KB/s at a relay and 180 KB/s from a builder to the rest, with 4,000 and 40 and blocks of 2 s or more. The Beat's format has changed.

**Afterwards.** In the outside check's `stale-relay-first`, `one-witness-wiped`, `one-witness-rolled-back` and `two-builders-rolled-back`, one run each, no batch that was served was replaced.
In the last three, batches that were never witnessed still were. That costs their items and needs operators, and is bug 94. `tidewater forks --relays` now leaves relays down, behind and frozen, and passed seeds 1 to 9.

**Attacked.** Someone who did not write it went through the argument row by row, and found no way to replace a served batch beyond what it assumes. One assumption was not stated: a relay remembers only in memory that it has
met a rival of its pledge, so after a restart it may pledge the rival. The four scenarios were played twice more (`two-builders-rolled-back` once), and no served batch was replaced. What broke was availability:

- **Builders that restarted together needed a quorum of every roster that there had been.** With two relays at genesis, and one of them dead, nothing was served again, however many had joined since. A builder now keeps a
  witnessed height on its disk. `TestABuilderThatRestartsNeedsNoWordFromAnEarlierRoster` fails without that. Builders that have all lost their disks still need those relays, or their removal, unless their feeds remember: see [bug 214](bug-214-waiting-for-the-founders.md).
- Hostile builders and dead relays add up: [bug 99](bug-99-pledges-held-back.md).
- One relay with a replaced branch halted the chain: [bug 94](bug-94-unwitnessed-branch.md), mended in part.

4,000 relays with a third dead and a tenth silent do witness and survey, in `TestADeadThirdAndASilentTenthCannotHoldUpABatchAtFullSize`, which plays the pledges alone. `sharded-faults` was not run.
With the quorum put down to one relay, each of CI's three seeds of `tidewater forks --relays` finds a fork.
