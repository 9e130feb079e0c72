# Bug 770: items expire behind a line that is too thin for one proof (open)

**Found by** trying the fix of [bug 750](bug-750-a-thin-uplink-delivers-nothing.md) on thinner lines, on real processes.

**How it shows.** When its uplink falls to between 100 and 400 kbit/s, a relay goes on accepting for 8 to 12 s, and then refuses everything. At 250 kbit/s the items of those seconds expire, unless the line recovers.
In the simulator, items with lives of 25 s also expire at 500 kbit/s, behind what closed links are still sending.

**Cause.** A node hears only whole messages, and hangs up after 6 ticks without one. A proof is 128 KB, so under 350 kbit/s none arrives.

**Tried.** The fix of bug 750 ends the accepting, which used to go on for ever. Remembering a jam for longer, and ignoring peers that have yet to hear the relay, took it from 14 s to between 8 and 10 s at 250 kbit/s.
It can't go to nothing: for the first 3 s the relay sees just what it would in a one-way cut, in which it must accept.

**Left to try.** Let the transport report a message that is still arriving, and count that as hearing the peer. The relay's turn would then have to last as long as its proof does. That lowers the limit, and doesn't remove it.

**Expected failure:** `open/a-line-too-thin-for-one-proof`.
