# Bug 40: a relay whose peers proved the empty set could not see an overload

**How it showed.** In one mesh the network accepted 144% of its rating. Builders deferred that relay's excess, and some never covered it.

**Cause.** In one mesh a relay ignored its builders' reports, and took silence for spare credit.

**Fix.** One that hears under a tenth of the rating from others, while its builders report a lower level than its own, goes from builder to builder. It takes their level once a third have warned it.
To believe two would be quicker, but two hostile builders could then throttle a relay in an idle network.

**Test.** `scenarios/regressions/a-blind-relay-in-an-overload.toml`. The reproduction with 24 builders passes too.

**Cost.** A round of links, in which the relay stays open. Hostile builders can make a relay in an idle network look for a second one.

**Left.** By reading, peers that all show the relay just over a tenth of the rating still hide the rest, and so does one hostile builder among its own, beside such peers. No attack plays those.

**Attacked.** Someone who did not write it read the fix, and found no more than is left above. No new attack was run.
