# Bug 40: a relay whose peers proved the empty set could not see an overload

**Found by** the review at 2efa78f.

**How it showed.** In one mesh the network accepted 144% of its rating. Builders deferred that relay's excess, and some never covered it.

**Cause.** In one mesh a relay ignored its builders' reports, and took silence for spare credit.

**Fix.** One that hears under a tenth of the rating from others, while its builders report a lower level than its own, goes from builder to builder. It takes their level once a third have warned it.
To believe two would be quicker, but two hostile builders could then throttle a relay in an idle network.

**Test.** `scenarios/regressions/a-blind-relay-in-an-overload.toml`. The reproduction with 24 builders passes too.

**Cost.** A round of links, in which the relay stays open. Hostile builders can make a relay in an idle network look for a second one.

**Attacked.** Someone who did not write it got round that fix in two ways. No honest item was late or expired in either.

- The peers show the relay a fifth of the origins, which is over a tenth of the rating. The network accepted 141% (`peers-show-a-fifth-of-an-overload`).
- They prove the empty set, and one builder of four reports credit to spare: 142% (`a-builder-reassures-a-blind-relay`).

**Second fix.** Whatever it hears, a relay is warned by a level that is under half its own, if it is offered 5% of the rating more than that.
It takes a third of the builders to dismiss a warning, as it does to confirm one. A relay that could spend the whole leeway alone keeps two builders. Both scenarios pass, and are in `scenarios/regressions`.
A warning must now last for over two ticks, and one hostile builder can send a busy feed round a third of the others.

**Attacked again,** by someone who did not write that. One hostile builder was enough for each of these. `relay/warning_test.go` has a test of each, which failed before its mend.

| the builder | before | mend |
| --- | --- | --- |
| warns an idle relay falsely | It dialled builders 67 times in 30 s, as each of that builder's feeds would. | One denial dismisses a warning, unless the relay is offered 5% of the rating. |
| warns, with a level that is far too high | The relay was open in 41 ticks of 50. | It leaves both builders if one's level is over twice the other's. |
| is a warned relay's only one, and goes on warning | The relay was still shut when the others saw no overload. | A relay keeps two builders while it heeds a warning. |

**Still open.** If both of its builders reassure it, nobody warns it (`scenarios/open/both-builders-reassure-a-blind-relay.toml`). That takes seven builders or more, and all of the relay's ten links.
By reading, a smaller overload can be hidden with less: one builder can reassure a relay that is offered under 5% of the rating, or the only builder one under 15%, and a warner can double a relay's level.

**Left to try.** A busy relay could go round a third of the builders all the time, at the price of new links for ever in a healthy network.
