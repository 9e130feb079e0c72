# What makes the worst pairs

**The problem.** On real machines every run with faults or attacks had pairs over six ticks, and the simulator came within 0.1 tick of that. [Bug 420](bugs/bug-420-a-returning-builder-is-swamped.md) has the restarts. This file has the attacks, and the healthy run.

For each of the slowest segments we listed when and how each builder got it, and who exported it when. All figures are simulated at full size, with `--target fast --machines 160 --cores 8`, one run each.
The heats have 7 to 14 s of load, and any attack begins at 2 s. A p99 moves by 0.02 by chance, and a worst pair by about 0.3.

| change | heat | p99 / worst without, ticks | with |
| --- | --- | --- | --- |
| a feed that would fill the line is left to the mesh | hostile relays | 3.28 / 5.61 | **2.21 / 3.77** |
| the rescue | hostile builders | 3.20 / 5.27 | 3.22 / **4.82** |
| paced beats | healthy | 1.97 / 2.83, and a p99 of 2.10 in the worst second | 1.96 / 2.83, and 2.05 |

## Flooders earned a gateway's room

An export has room for twice what its busiest feed usually brings. A flooder brings 1.3 MB in each tick until its credit ends, so 15 builders sent 80 to 150 MB/s on lines of 125.
Their other feeds' items queued behind that. Some copies were paused or dropped, and five of the builders then stopped exporting.

Now no segment, and no feed's average, may be over four times an export's usual room. At the rated load that is 900 KB, and a gateway's 4,000 items a second are 600 KB.
A hostile relay that stays just under the limit can still take over half of its builder's line. No scenario has such an attacker.

**A wrong guess.** We first saw that builders paused one copy in fifteen, and took the peers' queues for false. [With fewer pauses](results/fewer-pauses.patch) the p99 rose from 3.18 to 3.37. The queues were real, and the sender's own.
After the fix that patch changed nothing (2.22 / 3.56), so it is not kept.

## The rescue

The worst segments under hostile builders had a censoring builder, and deputies that were hostile or had no room. Honest builders had them after 2 ticks, but had to announce them and be asked, which took 2.5 more.
Now any builder exports a segment that is 2.5 ticks old and has been in no export, in a quarter more room than deputies have.
[An earlier trial](short-critical-path.md) let any builder do so at 1.2 ticks, and the copies crowded out the first hops. By 2.5 ticks few segments are left.

**Its gain is not shown.** Two later heats with the rescue, and with other changes, had worst pairs of 5.11 and 5.58 ticks, against 5.27 without it.
It did bring the traced segment that no deputy had from 2.2 s to 1.9.

What remains is a hostile builder that exports to half of the others. Those that got the export see no need for a rescue.

## Paced beats

A builder's tick sent 139 beats, with their vouchers and pledges, in one step: 36 ms of CPU, and 84 ms on a slow machine. After a late export that step was put off until just as the next proofs landed, so the next export was late too.
An aligned builder now sends its feeds' beats eight at a time.
At first it paced the builders' too. A tick's announcement then went before its beat, and a greedy builder got 5,103 bytes of set encoding between two beats, for a bound of 4,000.

## Items included late

A proposal took 32 inputs beside the builder's aggregate. Under attack many segments are under one export only, and proposals left out up to 623 segments that were over 3 s old, counting hostile relays'.
Now a proposal takes all the inputs that a fold may have for rows that are owed. It used up to 65, and such a block comes up to 170 ms later.
Of 14 traced proposals, 13 left out no honest segment older than 8 ticks. The other came 5 s into the hostile builders' attack, had time for 52 inputs, and left out 578. The next block had them.

## The healthy p99

Two builders whose hosts steal about a third of their time have two thirds of the pairs over 2 ticks. Their exports leave 350 ms after the feeds' closing time, against 220, since they fold 500 ms of inputs on about three cores.
[Spreading a slow builder's slots](results/wider-slots.patch), so that its busy feeds land when it is ready for them, gained nothing by itself (1.97 with and without).
With paced beats it took an 11 s heat from 1.986 to 1.970. It is only a patch, since no work on speed alone was taken while bugs that lose data were open.

**Without it [the whole run](results/simulated-sharded-fast-3.json) still misses: 2.014.** The heats here paced the builders' beats too. With only the feeds' paced, most of that gain is gone.
