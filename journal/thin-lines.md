# Home lines

**Problem.** `sharded-home.toml` gives every relay 25 Mbit/s up, and asks for the healthy bounds. The first sharded code missed: p99 5.18 ticks, and a worst pair of 7.14.
A relay's five proofs, 640 KB, left together and shared the line, so each took 205 ms and **all** of them missed the half tick at which its peers fold.
One alone takes 41 ms.

All figures are simulated, on the scenario cut to 8 s of load.

| sending proofs | p99 | worst |
| --- | --- | --- |
| all at once | 5.18 | 7.14 |
| in turn, each when the last write has returned | 4.67 | |
| far peers first, the builder last | 4.58 | |
| the builder first, then near peers | 4.31 | |
| pushing 12 KB of fresh bodies with the offer, 96 KB, 160 KB | 4.52, 4.24, 4.71 | |
| in turn by the clock, in the protocol and not the link | 4.54 | |
| the same, counting answers against the line too | 4.32 | |

A write returns when the kernel has the bytes, not when the line does, so turns by writes would not have worked on real sockets. We kept turns by the clock, which
need the operator to say `--uplink-mbit`. The lab says it only for a line that lasts the whole run, as an operator would know.

No order got under 4. The rest of the tail is items that take one hop too many, and only a shorter path helps those.

| builders filling each other's gaps | p99 | worst | a builder's cores |
| --- | --- | --- | --- |
| patches of up to 32 covers, asked of 39 builders | 5.21 | | 4.5 |
| a patch is a fold of one input, the aggregate | 4.08 | 5.22 | |
| asked for at 2.75 ticks, of every builder that has something | **3.96** | 5.34 | 1.6; 1.1 on good lines |
| at 2.5 ticks | 3.93 to 3.95 | | 1.42 on good lines |

**Choice.** 2.75 ticks. Asking sooner buys 0.02 ticks, and makes healthy builders patch what the mesh was about to bring.

**The whole scenario still fails, at 4.16.** We had tuned on its first 8 s, and the p99 goes on rising for 25. Its worst pair, 5.5, and its bytes are within bounds.
Why it rises we don't yet know; the sets are growing in that time.

**Wrong guess:** that far peers should be served first, since their proofs have further to go. They miss the half tick either way; near ones can be saved.

## What the setting does

This is the wording of docs/operations.md at e9d4227.

**On such a thin line, give the node its upward speed:** `--uplink-mbit 25`. A tick's proofs are all ready at once, and if they share the line they all arrive when the last
does, too late for any peer's next fold. With this setting they go one at a time, 42 ms apart at that speed: to builders first, and then to the nearest relays.
It is not a cap on traffic, and the node doesn't measure its line. Too low a figure delays proofs for nothing, so leave it out on a fast one.
