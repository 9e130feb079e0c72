# Builders that forget

## The problem

A review restored two builders of four from disks 10 s old, while the third that had voted with them was down and the fourth lagged. They asked
each other what they had signed, heard of nothing, and finalized a second batch at one height (`scenarios/restored-builders.toml`).
With every disk lost, builders began a second chain at height 1 while relays stood at 104, and everybody said `ready`.

The [first design](chain.md#not-signing-twice) argued that "if it signed at height h, a quorum had reached h−1, and one of those is among any quorum that answers now".
That is true, but the one may have forgotten too. The argument counted builders, and what matters is who still holds the evidence.

## What can't be done

Take two histories. In one, builders 0, 1 and 2 finalize a batch, 2 goes down with the only copy, and 0 and 1 are restored to just before their votes. In the other, nothing
was finalized, 2 is gone for good, and 0 and 1 merely restart. Builders 0, 1 and 3 see the same bytes in both. We must go on in the second, so we fork in the first.
The only cure is more places for the evidence to be.

| option | why not, or why |
| --- | --- |
| after any restart, wait for every builder | safe, but one builder gone for good and one power cut end the chain |
| count only witnesses that have not restarted, as Viewstamped Replication does | the same: after a power cut there are none |
| judge a disk by the age of its last vote | an old disk looks like a long outage |
| a counter in hardware | we can't assume one, and a restored virtual machine brings its own back |
| write each vote to a majority of the builder's relays before sending it | it narrows the case to relays that forget too, but puts the mesh in the path of every vote; not built |
| show clients a batch only once a relay has it | a client would then never see one of the replaced batches below, but every batch is shown up to two ticks later, and a hostile relay's word would do; [built later](#a-final-answer-that-was-wrong) |
| **relays witness the notices that they hold anyway** | costs a relay one synced file a block, and a builder 2 s at its start; leaves the second or so before they hear of a batch |

## The design

The invariant and the three ways to start signing are above `recovery` in `internal/world/engine/comet/recovery.go`. These are the parts that we didn't expect to need.

- **A height is not enough.** Builders that learn the tip from a relay may still have forgotten votes above it. But the tip's commit has a quorum's signatures in it, so it
  also tells most of them that their disks are old. Those then trust only everybody's testimony, or a chain that goes on without them.
- **The doubt goes on the disk.** A restored builder catches up, and after one more restart its disk would look as good as any.
- **"Two heights above the tip that was shown" was no fence.** If the forgetful set it, a relay's higher notice passes it at once. It is now a batch sealed after the builder's start.
- **Testimony must overlap in time.** A vote can pass from a builder that has not answered to one that has, and the first be wiped. So each answer carries a number for the witness's life.
- **Locks were weaker than they looked.** CometBFT unlocks when a quorum prevotes for no block. That is safe while the locked prevote for their block, but one that has lost its log has no
  block to vote for. Three such builders would have unlocked each other. By reading, not by a run; now only a later quorum for the other block releases a lock.
- **The record keeps all of a height's votes,** and the signer repeats them. With every log lost in a second round, nobody could otherwise vote in the first again, or leave it.
- **A second chain is usually behind the first,** so no relay would pull from it. A node whose tip stands still now examines its peers' tips. Heads have no parent hash, but they have the parent's time, which does as well here.

## Random faults on real builders

`tidewater forks` was written first, and run against the old logic. It reads every notice on a disk before it tampers with that disk, so it sees a batch that was final for 10 ms on a disk that was then wiped.

| `tidewater forks`, real processes, 3 or 5 shared cores | seeds | **forked** | stuck or crashed | replaced an unheard-of batch | lost every copy of a batch, and halted | recovered |
| --- | --- | --- | --- | --- | --- | --- |
| the old logic (the commit that added the command) | 30 | **6** | 1 | 1 | 5 | 17 |
| the new, first run | 100 | 0 | 0 | 3 | 27 | 70 |
| on the second design's mesh | 100 | 0 | 1 (see 5 below) | 3 | 25 | 71 |
| after that was fixed: 268 episodes, 584 disks | 100 | 0 | 0 | 4 | 28 | 68 |

"Forked" is a second batch at a height that a relay, or a builder that returned unharmed, had heard of. The fifth column is the case that can't be excluded, and the harness allows it
only for a batch of the last six ticks. Both it and the sixth are so common because the draw often destroys every builder's disk at once. `restored-builders.toml` had two batches
at one height on the old logic, and passes with seeds 1 to 10 on the new.

What these runs, and 30 seeds before them, found:

1. *Four halts: builders with no relay.* In an idle network with as many builders as relays, each builder called all its feeds spare, and they took each other's places for ever,
   60 times in a minute. The old logic suffered it too. The first survey of relays began again whenever it had none, and so never ended. It now keeps its count. The mesh of that day was also made to keep an idle builder one feed.
2. *A halt with every builder locked.* A notice had been damaged on all three disks that had it. Their logs still held the block and its commit, and **we deleted those at the start**, for being ahead of the tip.
   Now the log decides the height again. The harness had called this stuck; where the logs are lost too, it now counts it as a lost notice, as its own definition said.
3. *A second batch at height 20.* Five builders of seven finalized it some 10 ms before they were killed, and all five copies were destroyed. No relay had heard of it. That is the case above, and it is not rare
   when blocks come every 500 ms and every disk is hit. The harness had set it apart, and then counted it again as a fork, having cleared its own marks. It now reports such heights under their own name.
4. *We had expected* a builder to be able to go on from a relay's notice alone. It can't: the next batch depends on which items the last 130 s included, and only batches say that. So a chain that loses every copy of a recent batch stays halted, and says so.
   It could resume once those items had expired, but its next census would then wrongly deny that they were included. That needs a way for a head to say "unknown", which [came later](lost-batches.md).
5. *A panic in CometBFT, from our fix for 2.* We replayed all the lost heights in one go, and CometBFT appended each one's end mark after the next one's votes. The next start skipped those votes,
   met a timeout for a round that it had never entered, and panicked at every start. Each height is now decided from a copy, and a log is only ever replayed as an unbroken stretch of one height.

A halt remains possible if a third of the builders are locked on an unfinalized block that is in no log. Releasing them automatically would trust every builder's word that it lacks the block, so it is left to operators.

## A prevote signed twice, once in 240 runs

Three builders came back on old disks, and the fourth, which held their last votes, came back later. A commit has three precommits, so it can put two of the old disks in doubt and say nothing of the third.
That one then had a quorum of witnesses, itself and the two that had just been shown to have forgotten, and signed by rule 3. The run left no log, so this is the cause by reading, and by a test of the rule that failed.
Rule 3 now counts only witnesses whose own disks are not in doubt. That costs no time: those don't vote either, so a quorum that needed them could decide nothing.

## A final answer that was wrong

The rule that this section chose counted only the feeds that were linked, and [has been replaced](bugs/bug-01-witnesses.md).

We had conceded that a client might fetch a batch in the second before any relay heard of it. An outside check, which killed all four builders together and wiped or restored their disks, saw that happen five times.
It is a wrong answer, so it should have been a wait. The replacement can't be excluded, but telling anybody can.

| a builder calls a batch final when | |
| --- | --- |
| some time has passed, or another block | It proves nothing if the relays are cut off. |
| one relay has its notice | In one of the five, one relay had, and was wiped with the builders. A hostile relay's word would do, too. |
| most of its own feeds have | In a small network that is one relay. A builder with no feed, or hostile ones, would serve nothing. |
| most builders say that of their feeds | A hostile third, and a tenth of the relays gathered at eight builders, would stop every builder's answers. |
| relays sign for it | It would be exact, at 2.4 KB a signature, and a new service. |
| **over a third of the builders say that of their feeds** | Hostile builders can neither say it alone, nor stop it. It is one number in a Beat. |

Builders with no feed are left out of the total, so a network of one relay works, and one of none serves nothing new. The number is the batch's time and not its height, or a builder that came back with a replaced batch would take its
rival's witnesses for its own. One that is away for longer than the horizon meets no contradiction, so it now checks its newest batch against the chain's next. It can't if that notice is gone too.

The price is about two seconds before a batch is served. Relays' stories, coverage and the vote are as fast as before. Three things went wrong on the way.

- A client that has a height from its relay asked too early, and got a 503. The builder now holds that request for a moment.
- The audit dated a batch by when it was announced, and needs the time at which its items left the pool. Hence the `decided` event. In `restored-builders` a batch was decided in one life of a builder and
  listed in the next, which made 36 items seem never covered, and hid the halt. The lab now remembers announcements across lives.
- We had expected the five batches' items to come back, since their relays had never heard that they were included. Of 135, 95 didn't. By the check's records the relays did carry them: 49 expired in the 10 to 20 s that
  the chain stood still, and the other 46 fell in the window of [the batch before, which was lost](lost-batches.md) with the same disks.

The same check was then run three times for 200 s, with about 30 strikes each, and no batch that it was served was replaced.

## The chain must stand still

In `restored-builders.toml`, builder 3 is down from 4 s to 18 s. At 16 s builders 0 and 1 lose what they have signed since their backups, and 2 goes down until 28 s. The targets say that the chain goes on, since only one of four is down.

To go on, 0 and 1 must vote at the height after the last that relays heard of. Builder 2 may hold their precommits there, and have finalized a batch with them. Nothing that 0, 1 or 3 can reach says whether it has, so a vote may be a second signature, and its
batch a second at that height. They also lack the newest batches, which only 2 has. To vote they must give those up, and with them items that were promised inclusion. "A node that comes back with an old disk catches up before it votes" wins, and here there is nobody to catch up from.

So the audit fails the scenario, and has no reading for it. Builders in doubt could skip the 4 s for which they let the chain try without them, once 2 is back. That might bring this scenario under the audit's limit, but not one in which 2 stays away longer, so it was not built.

## The guarantee, and its argument

This is the wording of docs/guarantees.md at e9d4227.

**However many builders come back on old, empty, damaged or each other's disks, no second batch becomes final at a height that the network has heard of:**
one whose notice is held by a relay or a builder that they reach as they start. Relays keep the newest on their disks. A builder that can't be sure stays
silent, and its status, log and metrics say why. A folder of another network is refused, and so is one that is marked as another seat's. A damaged batch or notice is reported when it is
next read, and fetched again. One that is gone when the builder starts is just fetched, as if it had never had it.

The invariant is that *a builder signs nothing that conflicts with a signature of its own that still exists, and nothing at a height for which it can find a notice.*
The signatures that exist are then those of one honest run of Tendermint, locks included, and that can't fork. A starting builder keeps it by waiting for a
batch that was sealed after its start [by a quorum's clocks](../docs/protocol/finality.md#dating-a-start), above which it can't have signed; or by collecting its signatures from every builder.
A third way exists, so that the chain outlives a builder that is gone for good: it trusts a disk that neither a quorum nor its relays can fault.
[The protocol](../docs/protocol/chain.md#voting) has the rules, and [the journal](restored-builders.md) the reasons.

**A witnessed batch is not replaced, whatever becomes of every builder's disk.** Unless the chain goes on without it, a starting builder also waits until over 55% of the jury have said that they have nothing higher.
Those share more than a tenth of the jury with the batch's witnesses, so one is honest and has kept its disk, unless that many are hostile, or the operator has given up on them. A batch that is witnessed only after the survey is kept by its witnesses, who pledge across no gap in the heads. A node that may have forgotten counts only once the chain has gone on without it, or every relay and builder has answered or is given up on. That goes for an empty disk, for a copy of files where the file system shows that, and for a launch. A node on a volume's snapshot can't tell: see [the fault model](../docs/guarantees.md#the-fault-model). [The argument](bugs/bug-01-witnesses.md) has what it assumes.

**A node that has been told that the chain reached a height, by `--checkpoint` or by its own record of what was witnessed, neither votes nor denies anything until it has a notice as high.** If there is none anywhere, it waits for [its operator](../docs/operations.md#checkpoints).

*What no design can exclude.* An old disk looks like a good one, and an absent node like one that is gone for good. So a batch that is not yet witnessed can be replaced
if **every copy of its notice is lost or out of reach, and a third or more of the builders have also forgotten voting for it**. Relays hear of a batch within about two ticks, so
that takes builders that fail together in that second, or while most relays are away, and no honest builder has then served it. Only what says that it is not final names a batch before it is witnessed: a `decided` event, a status's `unwitnessed`, or a page of the roster with no `tip`. Hostile builders count towards that third, and
can keep quiet about what they hold. Its items stay on their relays' disks, and go into later batches. A node that has followed it starts again by itself, from its last witnessed batch, once the other branch is witnessed. Only two witnessed branches stop a node.
[operations.md](../docs/operations.md#restoring-a-builder) says how to keep out of this case.

*The price is a halt.* A builder whose disk is in doubt doesn't vote until the chain goes on without it, or every builder answers.
A hostile builder need never answer, so with one of those the halt lasts until an operator [gives up on it](../docs/operations.md#giving-up-on-a-node).
The chain also halts if a third or more are locked on a block that is lost, until [operators release them](../docs/operations.md#a-halt-with-every-builder-present). It can halt if two builders have wrong addresses, until [they are told the right ones](../docs/operations.md#a-builders-address-is-wrong). **No halt needs a new genesis.**
