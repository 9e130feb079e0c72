# Bug 40: a relay whose peers proved the empty set could not see an overload

**How it showed.** In one mesh the network accepted 144% of its rating. Builders deferred that relay's excess, and some never covered it.

**Cause.** In one mesh a relay ignored its builders' reports, and took silence for spare credit.

**Fix.** One that hears under a tenth of the rating from others, while its builders report a lower level than its own, goes from builder to builder. It takes their level once a third have warned it.
To believe two would be quicker, but two hostile builders could then throttle a relay in an idle network.

**Test.** `scenarios/regressions/a-blind-relay-in-an-overload.toml`. The reproduction with 24 builders passes too.

**Cost.** A round of links, in which the relay stays open. Hostile builders can make a relay in an idle network look for a second one.

**Attacked, and still open.** Someone who did not write it got round the fix in two ways, each an expected failure in `scenarios/open`. No honest item was late or expired in either.

- The peers show the relay a fifth of the origins, which is over a tenth of the rating. The network accepted 141% (`peers-show-a-fifth-of-an-overload`).
- They prove the empty set, and one builder of four reports credit to spare: 142% (`a-builder-reassures-a-blind-relay`).

No cure has been tried. Left to try: heeding builders whenever the relay sees no overload itself, and not letting one builder's denial end the warnings of a third.
