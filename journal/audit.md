# The audit: checking 48 million pairs from 50 MB

## The problem

A full-size run has 1.2 million items and 40 builders, and every (item, builder) pair must be checked. The machines
take no commands from each other, and all their records together must fit in 50 MB: about one byte a pair,
before anything else is recorded.

## What a record names

Sizes in this table are arithmetic, for 1.2 million items in 400,000 segments.

| option | size | why not |
| --- | --- | --- |
| an 8-byte ID and a time for each pair | 480 MB | too large |
| a time for each segment at each builder, and each segment's IDs once | 16 MB, and 19 MB of IDs | Somebody must be the one who lists a segment's items, and may be killed first. Binding each builder's segment to that list takes 2 bytes more, or 32 MB. |
| the segment named in the relay's answer | 16 MB | It takes the relay's word for what the segment holds, and an item may go in a second segment after a restart. |
| **a time for each item, by its number in the plan** | about 24 MB | chosen |

The plan is a pure function of the file, and an item's contents a function of the plan and one nonce. So a machine
with a builder can make all 1.2 million IDs itself before the start, and turn each announced ID into a number. No ID is
ever written down, and the audit knows nothing of segments: it would check a different design unchanged.

Segments still do the compressing. In the order "by relay, then by time", a segment's items are neighbours with one
coverage time, so they become one run. Each column of numbers is stored as its distance from a prediction, and
compressed by itself.

Measured on made-up records of `rated.toml` over 256 machines, with more jitter than we expect of real ones, on a shared
machine: 42.9 MB in all, 75 KB for a machine of relays and 0.8 MB for one with a builder. Reading them took 4.1 s, and checking
47,960,680 pairs 2.7 s. We had hoped for 35 MB. Rounding coverage times to 20 ms would save some, but a verdict
can turn on a millisecond, so times are exact and percentiles are counted, not estimated.

## One stream of traffic, not one for each relay

We first meant to give each relay its own random stream, so that a machine would draw only its own sends. Duplicates spoil
that, since the second relay's machine must know of them. Then we timed the plain way: drawing every send of
`rated.toml` takes 0.7 s. So each machine draws them all and keeps its own, and items get global numbers for free.

That same 0.7 s was a trap on the way back in. Each record's decoder drew the plan again, which for 1,000
machines would have taken ten minutes. They now share it.

## Excuses

An audit that asks nodes whether they were connected can be talked out of anything. Ours builds, from the faults, a
list of spans for each (relay, builder): either is down, they are on different sides of a cut, or a fault has just
taken their last path. One rule does the rest: a span that begins before the deadline restarts the clock at its end.

Three things come from observation, since no plan has them: when a restarted node reported ready, which is bounded
apart at 10 s; when the lab killed it, which must match a fault; and which links existed. Links can only excuse
four ticks after a fault, and only if that fault took a link away.

Where the promises are silent, [docs/audit.md](../docs/audit.md) lists our reading. The hard one was a lost
disk, which excuses only an item "that no surviving honest node still holds". We cannot see into 4,000 pools.

- Excusing everything that a wiped relay ever accepted would hide a network that forgets a dead origin's items.
- Excusing nothing that any builder had would fail a correct one: a feed can die between its builder and its peers,
  and builders pass nothing on.
- So the audit looks for evidence that a relay which stayed up held the item, and excuses it only without any.

The second of those was our design's limit, passed off as the promise's. A builder is a surviving honest node too, and now counts as one.

## Three things that it first asked wrongly

We wrote 21 awkward scenarios by hand, most of them overloads, and simulated them. Two failures were the audit's, and the random
search found a third.

- *An overload during a half-and-half partition* was accepted at 155% of the rating. No design can do better. A side that
  hears nothing from the other half cannot tell a partition from a pause, and after a pause it owes 90% by itself. The
  ceiling is now 125% for each side that can work at all, and the guarantees state that as a limit.
- *Refusals after an overload, with six relays still flooding.* The clients' overload had ended, but the network's had not.
- *Under 90% accepted, with hostile relays taking their fair share.* The audit had counted only what honest relays accepted.

A developer who had not written these changes reviewed them. Each relaxes only windows in which no design could comply, and
each has a doctored record just past the new limit, which is still caught.

That review was wrong, and so were we: each relaxed far more than that. See [below](#checks-that-could-not-fail).

## Overload and hostile relays on real processes

All at the `rated` profile, on one 32-core machine shared with other work (load averages of 55 to 213). Every run is listed; each failure was
followed by a fix, told in [bugs.md](bugs.md), before the next.

| scenario | failed first | then passed | p99 wait, ticks | worst, ticks |
| --- | --- | --- | --- | --- |
| `overload` | once, at a load average of 213: late news opened the gate | seeds 1, 2 | 1.92, 2.45 | 3.39, 3.27 |
| `hostile` | once: a panic, late pairs, a miscounted link | seeds 1, 2 | 2.49, 1.88 | 4.37, 3.11 |
| `jump` | twice: a slow gate, then the load generator | seed 1 | 4.33 | 5.66 |
| `surrounded` | once, by one pair: an eviction storm | seed 1 | 2.30 | 3.22 |

The first `overload` run was also starved by a second network on the same machine, and no fix would have saved it. In the
simulator all four pass with seeds 2 to 5. It had passed `overload`, `hostile` and `jump` before their fixes too, since its machines
are never short of cores.

## Checks that could not fail

A later review broke nodes on purpose, and the audit passed them. Each of our exemptions had been added to let a correct network through, and
tested just past its limit in the one case that we had in mind. Nobody had asked what else fits through it.

| broken network | why it passed | now | test |
| --- | --- | --- | --- |
| no admission at all, 204% accepted | Two idle relays were cut off, which doubled the ceiling of the *total*. | Each side has its own ceiling and floor. | `TestAPartitionDoesNotHideRelaysWithNoAdmission` |
| a gate that never reopens | Any hostile relay of a kind that *can* inject counted as an endless overload. | Injected items are counted. | `TestAnEquivocatorDoesNotHideAGateThatNeverReopens` |
| a prover that burns nothing | The report took the formula's charge for the time used. | The lab times the prover. | `TestAProverThatBurnsNothingFailsTheRun` |
| a chain that includes expired items | The check was right, but in no scenario was an expired item ever proposed. | `expiring.toml` proposes 99, and the test fails if it proposes none. | `TestAChainThatIsOfferedExpiredItemsIncludesNone` |

The tests plant their defects from outside, so that they outlive a rewrite of the protocol: "no admission" is a network run at ten times the rating
and audited at the true one. We also made the last two changes in the source, with `go test -overlay`. With the burn removed, a relay's prover
used 15 ms against a charge of 437. With both expiry checks removed, the audit found all 99 items.

### What to count as injected

| option | why not |
| --- | --- |
| assume the fair level for each attacker that can inject | That was the bug. An equivocator adds about 12 items a second, and was credited with the busiest relay's rate. |
| items at builders that are in no plan | Wholly from outside, but a restarted builder sees them all again, a side with no builder sees none, and telling repeats apart takes millions of IDs in the records. |
| what the attacker's prover signed | One that is banned, or that proves an item only to misuse the proof, injects nothing. |
| **segments that its prover folded as its own, when their bodies first leave it** | chosen; it needs nothing of how segments are named |

So a flood that the network declines to fetch is no overload, and excuses no refusal.

### How to know that the prover was paid

The process's CPU time is no evidence: at small sizes everything else can cover the charge. So the lab reads the thread's clock around each operation,
outside the code that burns. That alone passes a node that goes around the prover, and so is charged nothing. Hence a second sum, from the records: a check and an input for each item that
reached a builder from that relay alone, and a fold for each batch. It is a floor (258 ms of the 437 above), since a tick's own folds and their hashes can't be seen from outside.

### Every other exemption

| it used to excuse | now |
| --- | --- |
| too little accepted, and late refusals, while the pool was full | gone |
| late refusals for 6 ticks after any fault at that relay, even a delay of 50 ms | only a full disk while it is full, a shortage, or 4 ticks to dial after a pause; never `over_rating` |
| a wrong clock, for the 90%; a wrong clock or a full disk, for a slow return | gone |
| 4 ticks to dial, when the only path left was through another builder | gone |
| an item lost with a disk, when only a builder held it | gone |
| any set encoding in any link's first 6 ticks: 146 KB in a run with no fault | one whole set, after a fault, at 5 bytes a segment |
| 12 links for ever after the first fault or overload | until 10 s after a fault's end |
| no answer from a relay that is not ready | only until its first answer |
| a different final answer after a lost disk | only the loss of the answer |
| sends in no record, near a power loss | gone; clients now run on machines that keep their power |

Some readings remain, because without them no design can pass: a delay of a tick is a cut, a relay that is alone is not a network, and promise 2
outranks promise 5 on a full disk. Two figures are ours, where the promises give none. A line is too thin when the least traffic fills half of it;
"all of it" would demand six ticks of a line on which every hop takes a tick. Repair ends 10 s after a fault, which is what a node has to return.

We first took the pause away with the other faults, and seed 467 failed: a relay said `not_ready` as it woke. But a node has returned only when it reports ready,
and its peers have hung up on it meanwhile, so it now has the 4 ticks that any relay has to dial.

We guessed that the stricter audit would fail several fixed scenarios. In the simulator it failed none that CI runs. Of the first 300 random ones it fails 12, against 1
before, and ten of those are the builder that holds an item and passes nothing on.

### Its cost

`go test -bench Check ./internal/lab/audit` on made-up records, on three shared cores, once: 2.4 ms for a run of 1,300 items, 1.4 s for `sharded-faults.toml`,
and 2.1 s for `scale-out.toml` (16,000 relays, 64 million pairs). The process peaked at 1.3 GB, records included.

## A second reader of the changed tests

A fault test may be replaced only by one as strict, and somebody else must check that. These are the verdicts of a reader who wrote none of the changes, on every
test that was changed or deleted between the reviewed commit, e85e5e5, and the first fixes to the second design.

| test | verdict |
| --- | --- |
| `TestReview/slow_peers` | **Stands.** It demanded that an 8 s round trip confirm a clock, which confirms a wrong one too. What was right in it, that delay never disputes a right clock, has two stricter tests. |
| `TestACopyOfALiveFolderOpens` | **Weaker, and mended.** It asked the manifest what to expect, so one that always listed too much would have passed; and it no longer tore every file but the checkpoint. Now each exact snapshot must report nothing, and the manifest is torn too. |
| `TestFaultsHappenToTheirNodes` | **Stands.** Forgotten stories showed that the lab had wiped a disk, and peers now give them back. Exactly two reports of loss, the wiped relay's first, and two lives each, show the same. |
| `TestALogThatFilledItsDisk…` | **Stands.** The count of files is still exact, and one higher for the manifest. |
| the audit's overload tests | **Weaker in one case, and mended.** A refusal in the seventh tick after an overload was no longer tried, only one in the ninth. The flooder's cases are stricter, and the rest were kept. |
| the audit's bounds | **Stands.** Every record that failed still does. The flawless one fell from 8 to 1.5 MB/s, so we added one that passes at the very bounds. |
| "the only path dies" | **Stricter.** It now kills both paths. Its old fault is still there, with the earlier deadline that a path through another builder earns. |
| `TestInclusionIsOnceAndToldTruly` | **Stands.** Its second batch must now hold what is due, or the new rule on two blocks would fail it. The count is still exact. |
| `TestHonestClientsGetThroughAFloodOfBadProofs` | **Stands, as three tests:** no refusal on real sockets, at most one check ahead beside those under way, and half of the lane for wasted checks. |
| a wiped builder stays silent; `TestTheAuditCatchesABrokenNode` | **Stand.** The first waits 6.1 s, not 3.5. The second turns off a spacing of proofs that the simulator didn't have before. |
| the overlay's tests | **Deleted with nothing in their place,** for a while. The two on the layout are back, with shards, and `peers` and `fetch` now have tests of their invariants. Nothing replaces the one on padded answers. |
| `TestALinkThatLagsGetsASubstitute` | **Reversed for relays, on purpose.** That was policy and no promise. The new test is as exact about the new policy, and also demands that a builder's substitute lasts. |
| two tests of a relay with a wrong clock | **Stand.** Their peers are now made unsure, so that the clock stays wrong, and a new test has it learnt. |
| the marks of five attacks, from "replaced" to "judged poor" | **Stand,** as a slow peer now keeps its link. The mark only shows that the attack was felt, and every promise is still audited. |
| `admission`'s tests | **Deleted with their package.** `credit` has tests of its own, and a race that is judged by promise 5. They were not compared case by case. |
| `max_expired` leaves out items that only hostile relays accepted | **Looser than the scenario files' definition, but right:** no network can carry what a relay keeps to itself, and those files promise hostile relays nothing. The report counts them, and a result that rests on this should say so. |
| `TestRelaysKeepRestoredBuildersFromFinalizingAgain` | **Narrower, and stands.** It now lets a restored builder sign again what no surviving node ever saw, which nothing could prevent. That is just the guarantees' invariant, and a fork still fails it. |
| lockstep wins on a slow prover | **Another claim,** at p99 and no longer at the median. It is a race's result and no fault test, and the journal says so. |
| the outside check | **Stands.** A code was removed, a `lost` story now counts as a denial, and it fetches bare batches. |

And on the readings that the audit chose, against the targets:

| reading | verdict |
| --- | --- |
| repair ends 10 s after a fault | **Stands,** and is stricter than before. But repair also lasts as long as a relay stays dead or hostile, and the targets say that hostile relays suspend no check. So in those runs 8 links are not checked, only 12, and the results should say so. |
| a line is thin above half full | **Too lenient, slightly.** The targets' own home line is no shortage, and by the audit's formula its way up is 54% full at rated load. That line is exempted by name, but one a little slower would be a shortage, in which nothing bounds refusals. The threshold should be no lower than 0.54. |
| a delay of a tick is a cut | **Stands,** because the promise is for round trips of up to 200 ms. "No design can pass" is too strong: one slow origin adds a tick to a worst pair of 3.9. |
| a lone relay is not a side | **Stands.** It earns no ceiling, and a node with no live peer need not be ready. |
| a full disk may refuse | **Stands.** Promise 2 leaves it no other answer, and `over_rating` from it still counts. |
| a resumed relay has 4 ticks to dial | **Stands for refusals, and was too wide.** It came after a seed failed, but the draft that failed contradicted catching up before answering, and the audit before that gave 6 ticks. It also spared the relay its part of the 90%, which the old audit did not. That is undone: `TestARelayOwesItsPartOfThe90PercentFromWhenItIsResumed`. |
| a wrong clock excuses no slow return | **Stands.** The 10 s have no such exception. A relay restarted 5 s off passes, in the simulator, now that it learns the time. |

**Is `relay_busy` a way round "refusals have ended"?** For a relay that lacks credit with no overload lately, it is the truth: `busy-again.toml` refuses 14% below the rating, and
`over_rating` would tell those clients a falsehood. But credit stays narrow for some ticks after a relay stops believing in an overload. Those refusals are the overload's, they fall in
the judged 10 s, and the new name moves them from an allowance of none to one of 0.1%. That is a way round, and the relay should say `over_rating` until its credit is whole again.
It is also untrue in shards, where a relay goes by its own shard's demand: with 128 relays in 4 shards offered 148% of the rating, 1,996 of 3,495 refusals said `relay_busy`, which
the API defines as "the network has room" (simulated). So far it has hidden no failure: with every refusal for credit named `over_rating`, the simulator gave the same verdicts on seeds 1 to 300 and on 13 fixed scenarios. The outside check allows neither code there.

## A third reader

The remaining changes were judged by a reviewer who had not written them. Four let more through than their reasons called for.

| test | verdict |
| --- | --- |
| `max_expired` and hostile relays | **Too wide, and mended.** It also left out an item that a builder had covered before its relay turned, which that relay could no longer keep to itself. It had no test, and now has one. A tenth of `sharded-hostile.toml` still passes (simulated). |
| the outside check: a lost disk excuses an item from two blocks | **Weaker, and mended.** It excused proposers that had the item in time, which the audit does not. A new forgery needs the strict form. |
| the council skips saves that record doubt | **Weaker, and mended.** A builder that signed while in doubt would have gone unseen, by the very tests of its silence. Such a save may now hold only signatures that were made before. |
| `forks`: a lost notice is not "stuck" | **Weaker, and mended.** It went by the disks at the end, so it excused builders that delete their own last copy, as ours once did. It now goes by the disks as the episode left them. |
| `forks`: a replaced height is not recounted; only a batch under 3 s old is excused | **Stand.** The first also excused a third batch there, and no longer does. The second is stricter. |
| restored builders may sign again what no survivor holds (two tests) | **Stand.** They ask the witness's own code what it holds, so they would pass one that shows nothing. We planted that, and three other tests failed. |
| a wiped builder stays silent for longer; the backfill's earlier due time | **Stricter.** |
| `TestABuilderJoinsAfterPruning` | **Stands.** Its items must now lie in rows that they don't outlive. It asks the same of the joiner. |
| `TestAnOriginThatNamesItsSegmentsEarlyIsHeard` | **Stands.** The old origin left its room unused, and is disbelieved whether early or not. The new one is no overload without its refusals, so they must still be heard. |
| the outside check: `expires_too_soon` for a bad proof; set encoding by its sender's ticks | **Stand.** The item is still rejected, and the reason is true. A sender's tick is the bound's own unit, and its phase comes from genesis, not from the node. |
| the outside check: two builders paused in `shards`; stalls cleared in a forgery | **Stand.** The pause keeps items pending, so that a restarted relay owes something. But that scenario now loses no disk while the chain runs. Clearing stalls changes only a doctored copy. |
| the screen's and the room's tests | **Stand,** as the tests of `edge`, `fair` and real floods. The screen's own end of a flood went with the screen. |
| the attacks' marks; the lagging link; the wrong clocks; `Unspaced` | **Stand,** as above. `Unspaced` lifts a limit only for hostile, scripted and deliberately broken nodes. |
| a builder's bounds in `scale-out.toml` | **Stand.** They grow with the relays alone, but apply only at 5 items/s a relay or less, and that file has four times both. |

With the stricter `forks`, seeds 1001 to 1100 on real processes had no fork: 57 recovered, 40 lost every copy of a batch to an episode, and 2 replaced a batch that nobody had heard of.
Seed 1042 failed because another network of the reviewer's took a builder's port while it was down. Run once more, alone, it recovered.

## A fourth reader

The last changes were judged by a reader who had not written them. Each old test that had failed was run again as it was, except that of old disks, which was only read.

| test | verdict |
| --- | --- |
| `TestOldDisksDoNotBringBackAnOldSetOfBuilders` | **Stands.** It excuses only signatures above the last final block that the one surviving disk lacks, and never a second batch. That nobody signs at all by the old roster is stricter. |
| the `members` family's second changes | **Weaker, and mended.** The old draws fail on 10 of seeds 1 to 80, all because a joiner was stopped before it had started, which the audit takes for a missing record. That is no broken promise, but the cure dropped every second change that vacates a seat or follows at once. `TestEveryChangeToTheRosterCanFollowAnotherAtOnce` has all 20 pairs, without faults. |
| the removed key's second block | **Weaker, and mended.** The old test threw away a notice on a live link, which can't happen, and no peer sends one twice. But the new one no longer asked a relay to catch up while the chain stands still. Now both are asked. |
| four forged signatures for one forged secret; the lengths of a proof on the wire | **Stricter.** Another origin's column and a builder's are still tried, and a proof one byte short is new. |
| the third reader's four mends | **Stand.** Each only narrows an excuse. |
| `TestALiarIsLeftLittleMoreThanItUses` | **Weaker, and mended.** Its bound followed a constant, from 360 to 396 items for each one carried in a tick. The code keeps the old bound, which is now written out. |
| `TestShardsShareOneBudget` | **Weaker, and mended.** It kept both ceilings and lost the floor, so a budget of nothing passed. Each shard is owed its relays' shares again. |
| `TestInvariantsHoldWhateverIsHeard` | **Looser on purpose, and mended in part.** A level may now make up a shortfall, by the budget's own account of it. It was not checked at all after a pause, and is again. `TestCreditKeepsPromiseFive` keeps its trials, its seed and promise 5's own figures. |
| `TestTheSpareFitsInTheWindow` | **New, and narrower than its name.** It has one rating, 2,000 items/s. Scaled to 300 it passes, and **at 200 and at 100 it fails**, since the spare is at least 300 items. That figure suits the search, whose long overloads have 32 relays at most and a rating of 200. At such ratings the 125% rests on trials, and not on the budget's invariant. |
| the model's random overloads | **Harder,** with mild ones added. But two thirds of the seeds now draw other trials, so counts from before and after can't be compared seed by seed. |
| places by need: the raiders, two new scenarios, and two that had been open | **Stand.** The old scenarios changed only in a comment, and raiders claim more. The age of one tick was chosen on six seeds, two of which are now those new scenarios; twelve fresh seeds are its evidence. |
| the model's reports from builders | **Slightly kinder.** The budget's terms reach relays at once, where `forecast`'s parts take a tick. A real relay heeds them on arrival, so the model leaves out one trip, of up to 100 ms. Only its figures for shards are touched, and no test. |
| the search's `--known` seeds | **Stricter.** CI excused seed 179, and now excuses none. |

## The tap that ended itself

The outside check failed five ways on a healthy system. A builder that had just started turned down a chain service that it did not offer yet, in a hello that the protocol says is unsigned; the
tap took that for a forgery and exited, which cut every link. It now passes a refusal on. A reader who had not written the change found it as strict, since nothing follows a refusal, and
named two gaps that remain: refusals are not recorded, and the range of a beat's level and spare is not checked.

## Which items expired?

**The problem.** In a run of `sharded-faults` at 5d0383a8, on 160 real machines, 247 of 1,036,713 accepted items expired. The report gave only that number, and the records were not kept. Had any been `replicated`?

**What the report shows.** The audit failed a run for a `replicated` item that two honest proposers had held, and for any late pair whose item expired. It found neither, and no pair that was never covered.
An item that was `replicated` before the kill at 15 s was at ten or more surviving builders. It was due at all the rest by 18 s, and lived through the blocks of about 27 and 37 s.

**Arithmetic.** The relays that died took 6,600 items a second, half of them as `logged`. An item waits a quarter of a second or a little more for its relay's tick, so 800 to 1,000 such items were only on dead relays' disks.
Their lives ended evenly between 40 and 75 s. The relays were started at 37 s and ready by 44, and the next block came at about 49. That is too late for 27% of the items, or 220 to 270.
On processes, a request for `replicated` that the kill cuts off counts as unanswered, and not as accepted.

**The same faults again,** with a report that splits the expired items:

| | accepted | expired: `replicated` | `logged` | taken, and not confirmed |
| --- | --- | --- | --- | --- |
| simulated at full size, with the same seed | 1,047,117 | 0 | **267** | 253 |
| simulated, 400 relays and 20 builders, three seeds | about 104,000 each | 0 | 12, 9 and 5 | 19, 22 and 2 |
| real processes, 24 relays and 10 builders, `free` prover | 31,550 | 0 | 3 | 0 |
| the same, starved on two cores, which failed on time | 30,915 | 0 | 4 | 0 |

The simulator also counts what a relay had synced when it died without answering, which is the last column. The full-size simulation, whose builders had two cores, failed the bounds on `unconfirmed`.

So by all of this the 247 were only `logged`, at relays that died, though no record is left to name them. **One guess was wrong:** that those relays stayed down until the items expired. In every run above each came back first, and no block came in the time that was left.
That is lateness and no loss, since a longer life would have saved every item.

**What changed.** A report's `expiries` splits the expired items by their answer and by their relay's fate.
And a `replicated` item that expires after two honest proposers have held it is a violation of its own. It used to count among the verdicts on timing, which fail neither a void run nor one with `--safety`. It rests on no deadline, so it now fails both.
