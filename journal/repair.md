# Repairing the overlay

**Problem.** At one fold a hop, a long path can't be crossed in six ticks. So when peers die the overlay must not
merely stay connected: it must stay a well-mixed graph of degree eight, and a healed partition must join up within about a
tick, with nobody telling the nodes that it has healed.

## Options

| | degree after a third die | rejoining after a partition | can an attacker pick its victim? |
| --- | --- | --- | --- |
| draw a fresh random peer for each lost one | drifts; needs a rule for pruning | only by luck, or by dialling at random for ever | yes: it volunteers |
| peer exchange, as in GossipSub | between a low and a high mark | only while each side remembers the other | yes, unless scored |
| **four seeded rings; link to the nearest healthy successor** | eight again: each ring closes | the nearer peer is dialled every tick, and beats the substitute | no: places follow from genesis |

The first two were reasoned about, not built. Rings won because one rule does all three jobs, and builders use the same
rule on a fifth ring. What it costs is a dial every tick to each dead neighbour, for as long as it stays dead.

## What it does

Real processes, `rated` prover, 4,000 relays, a third of them and four builders killed for good: the p99 wait in the
second of the kill was 2.84 ticks and in the next 2.72, and no pair needed the four ticks' grace for dialling
([report](results/rated-faults-1.json)). On six machines, a real partition of 12 s healed with a worst pair of 4.02 ticks
([report](results/few-machines-2.json)).

## What counts as a bad peer

| sign | verdict | why so mild, or so harsh |
| --- | --- | --- |
| a proof that fails, a row that doesn't match its prints, a malformed message | banned | no honest peer does this, however slow |
| a late or incomplete answer | asked last for a tick, doubling each time | it may be our own machine; if most peers seem slow, nobody is |
| no message for 1.2 s | a substitute is dialled, if over a quarter of the links are ailing | see below |
| no message for 3 s | hung up, and dialled again | a new connection beats TCP's backoff |
| alive, but proves under a quarter of what we gain | replaced once a substitute is up | a poor link beats none |

## Wrong guesses

- *Comparing what a peer proved with what we gained, over the same ten ticks, is fair.* At the start and the end of
  traffic a peer is a tick or two ahead or behind, and looks idle. The first full-size simulation had 2,240 relays over their
  eight links with no fault at all, and the worst took 9.96 MB/s. The peer's window now overhangs ours at both ends: none, and 8.68.
- *Two missed beats mean trouble.* Among 20,000 real links, 10 to 60 a run went quiet for over 1.2 s with no fault applied,
  mostly just after a block. We take it to be TCP waiting out a loss, and didn't confirm that. Each set off a needless repair.
- *Four independent shuffles give degree eight.* At 4,000 relays, nearly. At 64, with even and odd alternating, repeated links would cost most of one.
  The shuffle now redraws them.
- *Builders can always find another feed.* In small networks the relays' two places for builders can all be taken. The random
  search found that, and an eviction storm in the first cure; both are in [bugs.md](bugs.md).
