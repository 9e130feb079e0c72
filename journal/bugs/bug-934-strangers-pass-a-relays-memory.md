# Bug 934: slow strangers take a relay past its budget of memory (open)

**Found by** reading, as [a suspicion](../suspicions.md), and shown on real processes.

**How it shows.** An idle relay with one core and a chain had 70 to 78 MB. For 12 s, 600 connections a second came from many addresses, each with 11 KB of headers. Each figure is one run. The relay never crashed.

| each then | peak | with `GOGC=20`, on busy cores |
| --- | --- | --- |
| stalled | 204 MB | |
| stalled, every other one in a submission | 257 | |
| stalled in a bundle | 266 | |
| stalled in 1 MB for `/v1/fates` | 288 | 185 |
| as the second, with TLS | 321 | |
| the same, beside 64 connections of HTTP/2 with stalled uploads | 339 | 350 |

The budget is 250 MB in one mesh and 128 in shards, under the rated load.

**Cause.** Connections, uploads, downloads and HTTP/2's windows each have a bound, but the bounds add up to more than the budget. The garbage collector adds up to as much again.

**Tried, and not kept.** Collecting garbage five times as often, as the table shows. It costs CPU, and meets neither budget with TLS.

**Left to try.** One budget of bytes for all four, shared by source. It would lower the documented defaults, which a busy relay needs: 2,048 connections alone pass the budget in shards.

**Test.** `TestWhatStrangersMayHoldFitsASmallRelaysMemory` adds up the limits, and is expected to fail.
