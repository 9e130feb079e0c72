# Bug 774: a relay that stalls again and again takes its line for thin

**Found by** an independent test of the fix of [bug 750](bug-750-a-thin-uplink-delivers-nothing.md), which caused it. On real processes.

**How it shows.** A relay's wide uplink stands still for 2.5 s in every 2.8 s. It answers `relay_busy` to 26 of 111 items, where it refused none before that fix.
Paused for 1.5 s in every 1.8 s, it refuses 61 of 110, where it refused 12 of 107. That is one run each, and nothing was lost. Stalls of 4 s with 1.5 s between them did not show it.

**Cause.** Every proof is followed by beats that wait for seconds, as on a thin line. The relay doesn't ask how many proofs then arrive at once.

**Fix.** A line on which most subscribers have lately had several proofs in one tick is not thin. And a beat that a pause kept from being sent was not waiting on the line, so that one pause is taken off its wait.
The jam itself is not forgotten at a pause, since that would bring bug 750's loss back on a busy machine with a thin line.

**Tests.** `TestALineThatStallsAgainAndAgainIsNoThinLine` and `TestARelayThatIsPausedAgainAndAgainHasNoThinLine`.
On real processes, once each, refusals went from 22 of 115 to none under the stalls, and from 33 of 115 to none under the pauses. At 1 Mbit/s the relay still refused, and lost nothing.

**Cost.** None was measured. If most of a relay's subscribers are hostile, they can feign such bursts, but one could already hide a jam.
