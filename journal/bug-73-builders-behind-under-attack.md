# Bug 73: at full size, builders fall behind under attack (open)

**How it shows.** At full size on real machines, builders run short of cores under attack and fall behind: 121,155 pairs were late, the worst at 26 ticks. One machine can't hold that run. `scenarios/open/builders-fall-behind-under-attack.toml` shows the same symptom by giving the builders too few cores, so it may not have the whole cause.

**In the simulator,** `sharded-hostile-builders` fails too unless it is given `--machines`: a builder then has two cores, and the attack fills them. The corrections did not bring that.

| its first 30 s, one run each | pairs late, of 22.8 million | never covered | p99, in ticks | batches |
| --- | --- | --- | --- | --- |
| before this round (2efa78f) | 371,335 | 22,362 | 7.35 | 11 |
| with most of the corrections (24b9e9e) | 370,023 | 56,076 | 7.44 | 17 |
| with dials rationed, and the other corrections up to 0ffa278 | 174,138 | 11,160 | 6.02 | 13 |

No honest relay's item expired in any. More were never covered in the second, perhaps since blocks now come on time and take items that a slow builder has yet to get. We did not trace that.

**Cause.** On real machines a builder's loop waits for a core or the collector: see [real-machines.md](real-machines.md). In the simulator the builder that we watched also had 200 to 400 handshakes a second, as relays left the hostile builders.

**What was changed.** Relays [ration their dials](bug-95-a-storm-of-dials.md) to far builders. The scenario in `scenarios/open` is too small for that to apply, and still fails.
**Left to try:** the other cures in real-machines.md. The full run has not been repeated.
