# Bug 545: items end `unconfirmed` when a gateway's load leaps (open)

**Found** when [bug 430](bug-430-a-restarted-gateway-lacks-credit.md) was fixed, and its scenario still failed by what happens in its first 3 s.

A relay's savings pay for about 2,000 items, and its credit rises about four ticks after others hear of its demand. So a load that leaps from nothing to 3,800 items a second
waits in the lobby. In the simulator 3,000 items were refused, and 1,559 were taken too late to be replicated within 2 s. All of those were carried and included.
A gateway that restarts with an empty log is in the same position, since only a segment can declare demand.

**Left to try.** Have builders lend for a leap, and tell each other so. [Several seats](../gateways.md#one-seat-or-four) avoid it, since each has savings of its own.

**Test.** `scenarios/open/a-gateway-restarts.toml` is expected to fail.
