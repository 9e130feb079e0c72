# Admission hears from the chain

**Problem.** A relay went by vouchers alone, and those are prompt whatever the chain does. So it said `replicated` all through a halt, and while blocks took half of what came.
The backlog of [a halt](bugs/bug-2121-replicated-behind-full-blocks.md) then grew to 1.9 million items at full size, and on one machine 44% of the accepted items expired amid honest blocks.

## What we did

`ingress/behind.go` keeps the relay's own live segments, and makes one judgement of each new item.

1. **Behind.** No batch has become final, or a segment has waited, for 30 s and two intervals. The relay then refuses every new item.
2. **The present wait would outlast the item.** The wait is the longer of that for delivery (`lag.go`, which no longer refuses by itself) and that for a block.

The wait for a block is the relay's pending items over the pace at which blocks have taken them in the last 10 s, times 1.5, and one more gap.
It counts only while every block leaves out a segment that builders had vouched for, and two have left out the same one. So the pace is what the chain can do, and not what it was offered. Two late blocks in a row also show a wait, since their pace would take too long to show: as many gaps as the pool needs blocks, times 1.5.

| choice | why |
| --- | --- |
| The code is `pool_full`, with a detail that names the cause. | Older clients take an unknown code as "may be carried", and this one as "not accepted, try again". |
| The rule sits with those for one item, and not among the obstacles. | A client that asks before it uploads has shown no item yet, and must not be refused one that was accepted. |
| The chain's lag counts only while the relay's pool has a live item. | After a long outage builders wait for a live item ([bug 13](bugs/bug-13-all-clocks-ahead.md)). The pool either has one for them, or the relay takes one. |
| Time is counted in ticks for which the relay ran. | A relay that was paused, or has just started, knows nothing of the chain. |
| A cut or a halt shows no wait until the relay is behind. | Each side must go on accepting, and a relay can't tell when it will end. |

## Options

| option | result |
| --- | --- |
| Only the refusal at 30 s. | It never fires for lives of 25 s. With the relay's queue left unfed by mistake, which comes to the same, 81,560 of 185,120 expired on real processes. |
| Refuse a life that is shorter than the oldest segment's wait. | Not built. If r times as much comes as goes, the newest item waits r times as long as the oldest has, so any fixed margin fails at some r. It also refuses all through the draining of a halt, when the oldest is old and the wait is short. |
| Go by the shard's pool and pace. | Not built. Blocks are shared evenly among relays, so a busy relay waits far longer than its shard's mean. |
| The pace, from two blocks that left something out. | None of 112,840 expired on real processes. But in the simulated `a-lane-of-censors`, two such blocks came by censorship, and 15 items were refused that would have been included. |
| The same, but two blocks count only for a wait that breaks the promise. | In the simulated `a-slow-prover-among-many-builders`, one block took 2 of a relay's 32 items. That pace made a wait of two minutes, and 1.4% were refused for nothing. |
| The same, and two blocks show no wait of over three gaps. | With another seed, three blocks in a row each left out a segment that the next one took, and 6 items were refused. |
| **The same, once two blocks have left out one and the same segment.** | Chosen. Those four runs refuse one item in all. |
| For late blocks, one gap whatever the pool holds. | With blocks 10 to 17 s apart and lives of 25 s, 5,220 of 23,300 expired on real processes. Going by the blocks' room too, 3,400 of 16,000 did, all from the 9 s in which the gaps grew from 11 s to 17. |
| For late blocks, the shorter of the last two gaps. | With gaps of 11 to 19 s and lives of 25 s, 1,960 of 26,680 expired. With the second longest of the last eight, none did, but nearly all were refused. That is the one that we kept. |
| One rule in place of `lag.go`, `arrears.go` and `lifetime.go`. | Only the refusal of `lag.go` could be merged. Its signs tell a shortage from a cut while no block comes. `arrears.go` refuses for lateness, whatever the life, and `lifetime.go` for a long interval in a healthy network. |

## Cost

- In a halt or a cut, new items are refused from about 32 s on. In a simulated halt of 55 s that was 14% of a run of 175 s, and nothing expired.
- A removed relay hands its items to other relays as new ones ([bug 648](bugs/bug-648-a-removed-relays-items-are-judged-again.md)), so those wait while the others are behind.
- Three hostile proposers in a row can have a relay refuse short lives until the next honest block.
- A relay that restarts in a halt accepts for another 30 s. The pool's limit bounds that.

## Tests whose backlogs shrank

Fourteen simulated scenarios, and some tests on the stage, kept a chain halted or a relay cut off for longer than relays now accept. Such backlogs can still arise, by restarts or from hostile relays.
So `core.Config.AcceptsBehind` turns off the chain's part of the judgement, for tests only. The stage's tests set it, and `.ci/run old_backlogs` plays each of the scenarios a second time with it. Their limits and marks are the same both ways.
One of them lost items with the smaller backlog: see [bug 2230](bugs/bug-2230-an-idle-relay-lets-short-lives-wait.md).

## The audit

`audit/behind.go` finds each relay's lags in the record of batches and answers, and their causes in the plan. A builder that is back and not ready is no cause.
A review found the first version too loose in three ways. Any fault that overlapped the wait counted as its cause, a third of the relays away counted as a halt, and refusals above the rating were credited one for one.
The record has no failed rounds, so a run of faulty proposers is worked out from the order of turns. It counts only if it lasted for half of the wait: with one builder dead there is a short one in every rotation, and the excuse would never end.
