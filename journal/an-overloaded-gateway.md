# An overloaded gateway keeps its rate

**The problem.** A relay that was offered more than its cores could take accepted almost nothing, and answered late or never ([bug 432](bugs/bug-432-a-starved-gateway-does-not-answer.md)).
**The floor.** With the `free` prover an accepted item costs about 440 µs, and a refusal about 65 µs, since its upload must still be read. So two cores that are offered 7,000 a second could accept about 4,000.

**The cause.** The relay screened a submission before its upload, but only by the room for *checked* items. So it read each proof into memory, and then dropped most from the queue for checks.
That garbage and those goroutines kept the checks from a core, so still more were dropped. With the `rated` prover it also checked four proofs for each that it had room for.

**The fix** is in `ingress/crowding.go`. Once submissions have been refused for want of CPU after their uploads, for 250 ms, only a few proofs may wait for a check.
The source that has most of those is refused before its upload, so a flood still crowds out nobody else. Those early refusals don't prolong this state, or a collection's pause would keep it on for ever.

These are real processes under `experiments/gateway/endure -bare`. The relay had two cores of a busy machine, and its client two others. Each figure is one run, from its 12th second to its 20th.

| prover; offered a second | accepted a second before | after | answered late or never, before | after |
| --- | --- | --- | --- | --- |
| `free`; 7,000 | 100 to 1,260 | 3,350 to 3,900 | most | none |
| `rated`; 2,500, which is ten times what it can prove | 154 | 180 | none | none |
| `rated`; 10,000 | not run | 94 to 104 | | none |

The last row is near the edge, where refusals alone need most of the cores. A run with twice the queue, beside other work, accepted under 20 a second there, and left a fifth late or unanswered.

## What failed

- **Refusing at a glance what has lain at its socket for 50 ms,** as CoDel would. By itself it left the `free` relay at 240 to 620 a second, since enough submissions looked timely to fill the queue.
  Beside the fix it gained nothing that two runs could show. [The patch](results/shedding-late-submissions.patch) lacks only its call in `submit`.
- **Letting 64 proofs wait** kept 4,500 a second at `free`, but only 157 of 2,500 at `rated`, and 6 to 22 of 10,000. Now as many may wait as are being checked.
- **A larger buffer for discarding a refused upload** could save 1% of the CPU by the profile, and slow clients would hold 128 MB of them. It was not built.

## Found on the way

- The answer to a bundle counted as a download of 64 KB, and a tick's thousands crowded each other out. So 1% of accepted bundles of one item lost their connections. A small answer now needs no such room.
- Each new item is looked for among two minutes of tags, which costs 12 µs at 25,000 items a second, and grows with the network's rate. It is a third of that gateway's CPU. A sieve that also said where to look would end that. It was not built.
