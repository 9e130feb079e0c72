# Bug 241: after a restart or a long cut, old items are told as replicated late (open in part)

**Found by** the audit's rule that a client who asks a tick after promise 3's deadline hears that its item is replicated. It costs only time: a story says `replicated` late, and never falsely.

**How it shows.** In the simulator, `a-long-backlog-is-late` cuts 16 relays off for 98 s. Five seconds after the heal the builders have every item, and 423 of 197,000 stories don't yet say so.

**Cause.** Vouchers come unasked only for fresh segments, and a relay saves none. It asks for those of older segments within its builder's fixed budget, so that lateness adds no work. Those that a submission waits for go first.

**What helped.** A relay first asked about four segments a tick, and 131,231 of those stories were late, as were some after a plain restart in `crashes`. It may now use what the builder's other feeds leave, up to 64.
Having a question by ID put its segment first was built, and dropped once that had landed.

**Runs.** One question may now name nine segments, and one voucher answers for all of them. A builder that lacks one of them answers for the first alone, and a twin's segment spoils the tag. So spare room, and one tick in four, go to single segments.

| simulated, one run each: stories told late | before | with runs |
| --- | --- | --- |
| `a-long-backlog-is-late` | 95 | 0 |
| `a-backlog-on-few-long-links` | 1,014 | 65 to 81 |

`4-halt-then-restart` then showed one such story. A relay got on by only two runs in a tick, since it asked its two builders and all eight peers about the same two.
Having a builder pass over a run that it had just asked about did not cure that. Asking each peer about another run did. We kept both.

**What is left.** In `a-backlog-on-few-long-links` the items themselves are late ([bug 15](bug-15-a-backlog-is-no-flood.md)), and a relay can't tell which of them the builders have by now. We did not trace it. It also shows after every clock was an hour ahead.

**Tried, and not kept.** A builder remembered the questions that it could not answer, and vouched for each segment when its sync came. In the simulator that changed nothing.
`a-backlog-on-few-long-links` now has no late story with it or without, and has lost its mark. `TestClocksThatAreAllAnHourAheadLoseNoItem` still had two with it. Those are asked for at 15 s, while builders are still catching up and items are [late themselves](bug-13-all-clocks-ahead.md), and no voucher can come before its item.

**Traced again.** In the one test that still shows it, the two stories are asked for at 15 s, and the builders are catching up until 16.2 s. That lateness is bug 13's, and `replicated` would be false until it ends.
`short-lives-amid-a-backlog` has no late story now, and has lost its excuse. Builders also [vouch for segments that a batch has taken](bug-907-no-voucher-once-decided.md).
