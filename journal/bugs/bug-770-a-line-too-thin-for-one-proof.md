# Bug 770: items expire behind a line that is too thin for one proof (partly fixed)

**Found by** trying the fix of [bug 750](bug-750-a-thin-uplink-delivers-nothing.md) on thinner lines, on real processes.

**How it shows.** When its uplink falls to between 100 and 400 kbit/s, a relay goes on accepting for 8 to 12 s, and then refuses everything. At 250 kbit/s the items of those seconds expire, unless the line recovers.
In the simulator, items with lives of 25 s also expire at 500 kbit/s, behind what closed links are still sending.

**Cause.** A node hears only whole messages, and hangs up after 6 ticks without one. A proof is 128 KB, so under 350 kbit/s none arrives.

**Tried.** The fix of bug 750 ends the accepting, which used to go on for ever. Remembering a jam for longer, and ignoring peers that have yet to hear the relay, took it from 14 s to between 8 and 10 s at 250 kbit/s.
It can't go to nothing: for the first 3 s the relay sees just what it would in a one-way cut, in which it must accept.

**Partly fixed** by the [appeals](../../docs/protocol/mempool.md#appeals) of [bug 118](bug-118-builders-that-decline.md). A call has no beats, and may take 16 s. A relay makes one once it has lost a proof that had the line to itself.

| real processes, lives of 60 s, one run each | items after the first 5 s that expired |
| --- | --- |
| 250 kbit/s, before | 18 of 18 |
| 250 kbit/s, now | 0 of 14 |
| 120 kbit/s, now | 15 of 15: four appeals failed |

**Trials that failed.** At first the line seemed clear while no proof was sent, so the relay went back to all its links in the middle of the call.
And while it went on taking its peers' proofs and trying builders, the first appeal timed out even at 250 kbit/s.

**Test.** `TestALineThatLosesALoneProofIsLeftToAnAppeal`.

**Cost.** A choked relay takes no proofs during an appeal, and a hostile builder can draw one out for 16 s.

**Still open.** The relay can't know its line before it has tried it, so some line is always too thin for what it took meanwhile. What fills a line of 120 kbit/s, on which a proof should take 9 s, was not traced.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The argument holds only for a line that can't carry one proof within an item's life, which is under 20 kbit/s for 60 s. Above that the limit is the call's 16 s, which is a choice. So the loss at 120 kbit/s has a fix left to try.

## What filled the line

The sockets of a relay at 120 kbit/s showed three things.

| cause | fix |
| --- | --- |
| Links die during an appeal, and the relay dials again, at several KB a handshake. | It dials nobody meanwhile. |
| A connection that was closed in the middle of a proof went on sending up to 64 KB. | It is reset. |
| A call that was getting on ended at 16 s. The next waited for another proof to be lost, and had no longer. | The next follows at once, with twice the time, up to 120 s. |

| real processes, one run each | expired before | now |
| --- | --- | --- |
| 120 kbit/s, lives of 60 s | 12 of 15 | 0 of 18 |
| 200 kbit/s, lives of 25 s | 5 of 15 | 0 of 14; but 14 of 29 in a second run, which still accepted items at 16 s |
| 60 kbit/s, lives of 60 s | 16 of 16 | 16 of 16 |

**Tests.** `regressions/an-appeal-needs-more-time`, `TestAnAppealThatRunsOutOfTimeOnAChokedLineIsFollowedAtOnceByALongerOne` and `TestClosingDropsWhatIsUnsentOnlyIfItCutsAWriteShort` fail without the fix.
The simulator now drops a closed link's unsent bytes too. That alone makes `a-line-too-thin-for-one-proof` pass. It is kinder than a real line at 60 kbit/s.

**Cost.** A hostile builder can draw a later appeal out for longer. A hostile relay's appeal can hold its room at a builder for 120 s, within the same 128 MiB.

**No refusal can end the rest.** An item that is logged in the instant before the line falls meets a healthy relay, which must accept it. It reaches a builder only under a proof of 128 KB. If the line can't carry that within the item's life, the item expires, as in a cut.
Between that bound and today's 20 to 30 s there is still room: a relay could appeal without first losing a lone proof, and close its other links.
Under `tc` at 120 kbit/s with a queue of 16 KB, an appeal got only about 45 kbit/s on real processes, and links still came up meanwhile. The relay dials nobody, so its peers' dials may be what takes the rest. That was not traced.

**Expected failure:** `open/a-thin-line-outlasts-short-lives`.
