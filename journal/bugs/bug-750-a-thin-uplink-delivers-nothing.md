# Bug 750: a relay on a thin uplink accepted every item, and delivered none

**Found by** an independent test of the core, on real processes.

**How it showed.** With its uplink shaped to 1 Mbit/s, a relay answered `logged` 99 times and stayed ready. All 79 items after the first 5 s expired. In the simulator, a relay with ten links lost as much at 4 Mbit/s.

**Cause.** The relay sent each tick's proof on all its links at once, so none arrived for seconds, and no beat could pass them. Its peers hung up, and it replaced each builder that seemed to lag. Every new link began with another proof.
With no live builder the relay took this for a cut, in which it must go on accepting.

**Fix.** A relay finds out that [its own line is thin](../../internal/mempool/peers/uplink.go). It then sends one proof at a time, builders first, and counts no peer as lagging, so the builders' receipts shut its window as in any shortage.
If even a single proof is lost with its link, the relay refuses everything until one arrives.

**Tests.** `regressions/a-relay-on-a-thin-uplink`, in which 164 of 176 items expired, and the three tests in `peers/uplink_test.go`.
On real processes nothing was lost at 1 Mbit/s in four runs, which refused 24% to 54% of the items, or in one run each at 0.5 and 2 Mbit/s, which refused 50% and 11%. At 25 Mbit/s none was refused.

**Cost.** A relay on a thin line passes little on to other relays, and takes about 8 s to return to all its links once the line is wide. A line that is short but used to get by may now refuse:
with ten links at 8 Mbit/s, 15 of 176 items, simulated. The items of the first seconds took up to 19 s at 1 Mbit/s, simulated. A line that is too thin for one proof is [bug 770](bug-770-a-line-too-thin-for-one-proof.md).

**Trials that failed.**

- Counting the ticks with a jam over all links took the start of a 2 s delay for a thin line, since links report it at different times. Items were then late in `seed-3022296-a-flood-and-a-delay-at-a-small-rating`. Each link now has its own count.
- The next proof at first followed a lost one at once. It shared the line with what the closed link was still sending, and was lost too.
- A jam was forgotten after 3 s. On a real line the handshakes took longer, so each new set of links started the count again.
