# Bug 241: after a restart or a long cut, old items are told as replicated late (open)

**Found by** the audit's rule that a client who asks a tick after promise 3's deadline hears that its item is replicated. It costs only time: a story says `replicated` late, and never falsely.

**How it shows.** In the simulator, `a-long-backlog-is-late` cuts 16 relays off for 98 s. Five seconds after the heal the builders have every item, and 423 of 197,000 stories don't yet say so.

**Cause.** Vouchers come unasked only for fresh segments, and a relay saves none. It asks for those of older segments within its builder's fixed budget, so that lateness adds no work. Those that a submission waits for go first.

**What helped.** A relay first asked about four segments a tick, and 131,231 of those stories were late, as were some after a plain restart in `crashes`. It may now use what the builder's other feeds leave, up to 64.
Having a question by ID put its segment first was built, and dropped once that had landed.

**Left to try.** One question for many rows, answered by one voucher over their digests.
