# What the audit excuses, and by what right

**Problem.** Each exemption in the audit had been added to let a correct network through, by the people whose network it was. A review found several that the targets
had never granted, and the targets then ruled on each. So we listed every place where the audit's code declines to fail something, and looked for the sentence that allows it.
[docs/concessions.md](../docs/concessions.md) is the result for readers; this is the working.

## Every exemption

| the audit excused | the sentence | what we did |
| --- | --- | --- |
| a hostile node's answers, links, bytes, batches and pairs | "these nodes … are promised nothing" | Kept. A final batch is judged whoever proposed it, and what was due before the turn is still owed. |
| a pair whose relay or builder was down, or which was cut apart | promise 3: "the latest of …" | Kept. |
| 4 ticks to dial after a fault | "where a fault leaves no honest path over the links that existed" | **Narrowed.** Any fault earned them again, even a full disk, if some link led to a relay that was already hostile. The fault must now take an honest link. |
| the same after a turn to hostility | "if all of a relay's links turn hostile" | **Narrowed** from any loss of a path to just that. |
| a pair that was included or expired first | promise 3 | Kept. |
| a delay of 500 ms as a cut | "a `delay` of at least the network's tick" | **Narrowed** to the network's tick, which may be 3 s. |
| an item lost with a disk | promise 2, and "on processes … presumed held" | **Narrowed.** Each of three signs had conditions of our own: that its relay was undisturbed (a delay of 50 ms voided the sign), that some relay of the shard was, that no fault followed. They are gone. The simulator now looks into the pools. |
| 20 ticks, and pairs apart, in a shortage | "a shortage of CPU or of bandwidth" | **Narrowed.** One starved builder gave all builders these terms, and every relay leave to refuse. Pairs that never came due no longer dilute the 99%. |
| a shortage too deep for an idle mesh, as a cut | "judged while there is enough for an idle mesh" | Kept. |
| a line over half full, as a shortage | "below this page's healthy bound … over 55%" | **Narrowed** to that, node by node. |
| a home line, as no fault at all | "a `line` of 50 and 25 Mbit/s is no fault" | Kept; it is the stricter reading. |
| a slow return, while alone and for 4 ticks more, or after losing its links | "10 s from its start while it has live peers" | **Narrowed** to the time alone. A node that is paused as it starts still has 10 s from its resumption. |
| no answer from a relay that is stopped, paused or delayed | "running and undelayed" | Kept. |
| no answer from a starting relay, until its first | none | **Removed** but for the first 2 s, in which its port may not be open. |
| any rejection near a limit on the lifetime | "may be rejected with that reason" | **Narrowed** to that reason. |
| refusals in the first 10 s, in an overload, and at a relay that is down or alone | the table of bounds; "up and connected" | Kept. |
| any refusal for 4 ticks after any pause or isolation, or after a relay's peers turned hostile | "that cost a relay all its links … other than `over_rating`" | **Narrowed** to that. |
| a relay's part of the 90%, for 4 ticks after it was alone | none | **Removed.** |
| the same, in any window that its full disk touched | "that relay's explicit, retryable refusals" | **Narrowed** to windows in which it did so refuse. |
| the same, in a window in which it was down, or beyond 150 items/s | "where the relays … can prove that much" | Kept. |
| refusals, because of load that a hostile relay turned away | "don't count towards an overload" | **Removed.** There are now two lists of overloads, since the 125% still counts that load. |
| a side's own 125%; late refusals under a rating of 100; a shard's 4 parts | the first concessions | Kept. |
| 12 links for as long as anybody was dead or hostile | "Repair … lasts 10 s" | **Narrowed** to that. |
| a whole set on any link, for 10 ticks after any change of sides, turns included | "a link that came up within 10 ticks after a fault" | **Narrowed** to that. |
| bytes, and one whole set, in a catch-up; the looser bounds once a network is not healthy | the table of bounds | Kept. |
| waits, CPU and memory, outside the shape in shards | "with shards … every row but the first fails a run" | Kept: they are reported. |
| expiries of a hostile relay's own items | "`max_expired` leaves out …" | Kept. |
| a story that went with a disk, or is 11 minutes old | promise 2; the API | Kept. |
| a kill carried out within 2 ticks of its time; a builder's denial of an item a tick before the lab hears of its batch | none needed | Kept. They are the lab's own precision. |

Two changes are looser than before, because the targets say so: `max_refused_share` now leaves out a full disk's refusals and those after a pause that cost every link,
and load that a hostile relay turns away no longer makes the 90% due.

## Where the targets give no figure

- **"The chain goes on."** Nothing checked this but `max_expired`. The engine's own timeouts would have been the natural bound, but they grow with each round, and would
  allow 100 s with 13 bad builders of 40: longer than any scenario. So it is 20 ticks, a block interval, and one more for each builder that is away. A builder that is cut off, or can't write, counts as down.
- **"Less than the load needs."** The prover's formula knows only part of a builder's work, and a fixed figure would outlive the design that it was measured on. But a slow builder is one of under a third,
  so the others show what the load needs: it may be unready only if its cores are fewer than they use.
- **A builder that is unready in mid-run.** Only a life's first readiness was recorded. Now each builder is asked five times a second. Our first rule failed 3 of 1,500 random scenarios for lapses of 0.2 to 0.6 s,
  "it has no live peer", just after a fault had taken every link. That is true of it, so it counts as isolation.

## What the stricter audit found

All simulated, but for `restored-builders`.

| | `hostile`, `surrounded`, regressions | seeds 1 to 500 of three families |
| --- | --- | --- |
| a relay has room for 12 relays | 10 fail, all on links | 30 on links, and 4 on refusals |
| room for 8 | 1 fails: a wiped relay among 8 mute peers is never ready | stopped early, with no failure in the first 381 |
| room for 8, and a link that is behind goes first | none | the same 4 |

**A relay can't use "12 during repair".** It doesn't know when the audit's 10 s run, a substitute stays for as long as the bad link beside it does, and whoever dials gets the spare places. So the room is now 8.
The third row would let a stranger push out a slow peer, which `peers` promises never happens, and was not taken. We had guessed that repair would suffer without the spare places; no promise failed for it in these runs.

The 4 are relays that refuse while they catch up from a pause or a delay, which their links survived because their peers shared it.
Those, and the relay among mute peers, pass since the builder and the gate were redesigned. With 1,000 relays in 4 shards and no chain, 35 s heats with 12% hostile and with a third killed kept every bound on 8 links.

`restored-builders` fails "the chain goes on": two builders are back on old disks, and rightly don't vote until a third returns. The targets have no word for a builder that is up and in doubt.
Counting it as down is 14 lines, but would be one more reading that we granted ourselves, so the scenario was listed as failing instead.
The reading was added later after all, was [not granted](reviews/changed-tests.md), and is gone again: [the chain must stand still](restored-builders.md#the-chain-must-stand-still).

## The prover's bill

Nodes that paid for no peer's proof, and for one tick's fold in two, passed `smoke.toml`. The audit's floor was a check and an input for each item, and a fold for each batch.

| option | why not |
| --- | --- |
| add the cheapest fold for each distinct proof sent, and a check for each received, to that floor | By arithmetic, the cheapest fold is a seventh of a usual one, so half of the folds still pay for all. And a node need not check every proof that it gets. |
| take each fold's inputs from the protocol | It changes with every design, and is the node's word. |
| **price each operation that a task runs, on whichever prover; then add each proof that was sent or used, and that no task made or checked** | chosen |

The lab wraps the tasks that a machine returns, so it sees the inputs of each fold, and knows each proof by its first bytes. A proof is *used* if it is folded, passed on, or shown for a sample of a builder's announcements.
That cheat now fails, and so does one that skips only the checks (`TestAProverThatBurnsNothingFailsTheRun`). Hashes are still priced by the prover alone.

## Five planted bugs that survived

| bug | why no test saw it | now |
| --- | --- | --- |
| `Since` is not signed | Replays were tried only unaltered. | `TestAnOldRequestCannotBeDatedAnew` |
| a dialler takes any member's answer | The wrong node was always honest, and refused first. | `TestADiallerTakesNoOtherMembersAnswer` |
| offers from another shard | No test sent a true one. | `TestARelayTakesNothingOfAnotherShard` |
| no budget for patches | At `rated` the budget is rarely reached. | `TestNoAskingMakesABuilderProveMoreThanItsCoresCan` |
| votes for a removed key's segments | Honest pools drop them before any proposal. | `TestNoBuilderVotesForWhatARemovedKeySignedAfterwards` |

The builder was then rewritten, and two of the sixteen survived again. Another check caught a foreign offer by its pushed bodies, so the test now also sends one without; and nothing tested the pace of patches from outside.

## Figures

The documents said "at worst 149%" and "up to 132%" of an overload. The review found 187% in our own list, and sorting that list found 259%, at a rating of 10.
Figures with no report went to [earlier-figures.md](earlier-figures.md) or were deleted, and a test now holds each table row to the report that it cites.
