# TCP's slow start

**Problem.** A link sends 128 KB once a tick, and is nearly silent between. TCP shrinks its window in silence, so each proof might take up to three more round trips.
Nothing of ours could show that: the simulator had no window, and the lab adds its distance above TCP.

**How we measured.** `experiments/slowstart`, which is now [`lines race`](../experiments/lines), sends a proof each tick over the kernel's own TCP (Linux 7.3), through a TUN device that holds each packet for half a round trip. Packets have 1,500 bytes, and the line has no limit on its rate.
It uses bare sockets, with the timing of a link's fillers. No whole node has run over it.

| median extra time for a proof, ms; 50 proofs | round trip 20 ms | 60 | 110 | 200 |
| --- | --- | --- | --- | --- |
| `cubic`, the usual default | 44 | 62 | 1 or 112, by the run | 1 |
| `cubic`, with `tcp_slow_start_after_idle=0`, which needs root | 1 | 1 | 1 | 1 |
| **`cubic`, with fillers** | **1** | **1** | **1** | **1** |
| `bbr`, with fillers, with that setting, or with neither | 11 | 32 | 58 | 63 |
| `cubic`, 296 KiB each second | 86 | 125 | 113 | 203 |
| the same, with fillers | 2 | 2 | 2 | 2 |
| `cubic`, 0.1% of packets lost, a small message every 100 ms | 23 | 64 | 224 | 1 |
| `bbr`, likewise | 24 | 33 | 42 | 63 |
| a connection's first proof, `cubic` | 62 | 185 | 342 | 602 |

**Choice: fillers.** Linux halves the window for each timeout of silence, and a timeout is at least a round trip and 200 ms. So after a large write, a link sends five bytes whenever it has been silent for nearly that long.
That is one or two more small writes a tick on each link that carries proofs: about 0.001 core at a relay, by arithmetic. Links under 5 ms send none. **So the lab's real processes send none, and their figures have neither slow start nor this cost.**

We did not choose `bbr` for the socket, [until we raced it under loss](real-lines.md). It paces a burst over about half a round trip, and a program can only have it where root has loaded it. Nor do we force `cubic`, which is worse on a path that loses packets.

**Not cured:** a link's first proof, one after some seconds without any, and loss.

## In the simulator

`slow_start = true` gives each link `cubic`'s window, with no loss. A test holds it to the round trips measured above. It is off by default so that a scenario means the same in both modes.

| `sharded-quarter --target fast`, 40 machines, 15 s, before relays were aligned; ticks | p50 | p99 | the median second's p99, after the third |
| --- | --- | --- | --- |
| no window | 1.61 | 2.64 | |
| a window | 1.69 | 2.81 | 2.70 |
| a window, and fillers | 1.64 | 2.77 | 2.63 |

With fillers the rest is in the load's first three seconds, when every link is cold, and in its last. `overlapping`, `shards-local` and `hostile-builders` kept every promise with a window, at round trips of 20 to 200 ms.

## Our wrong guesses

- That far links suffer most. Their timeout is longer and their silence shorter, so at 200 ms nothing is lost.
- That the kernel would halve an unused window in spite of fillers, as we remembered its code. Our first model did. At one proof a second the real one lost nothing.
- That `bbr` was the cure, since it has no restart after silence.
