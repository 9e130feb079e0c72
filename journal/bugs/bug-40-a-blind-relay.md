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

**Third fix.** If both of its builders reassured it, nobody warned it, and the network accepted 143%. Every figure below is simulated.
Among seven builders or more, a relay that could spend the whole leeway alone now tries another builder every 8 ticks, in its secret order (`Table.Sample`). Once a third have warned it, it shuns those that denied the overload.
`scenarios/regressions/both-builders-reassure-a-blind-relay.toml` failed before, and passes with seeds 1 and 2.

**Tried on the way.** Each of these kept the 125%, and made the relay's items late: leaving the second builder every two ticks (478 pairs), and the tries without the shunning (15), after which the relay went back to the liars.

**Cost.** Such a relay makes a new link every 4 s in a healthy network. Within the rating there are at most six. An honest builder that denies an overload as it ends can be shunned by a warned relay for 10 minutes.

**Still open.** Relays that are each offered under 15% of the rating ask nobody else, and two of them can be blinded together: 136%, in `scenarios/open/two-blind-relays-share-the-leeway.toml`.
A lower threshold only takes more blind relays. A relay whose links are all hostile hears the same in an overload as when the load has moved to it, and then it may refuse nothing. So a bound for all needs every relay to keep changing builders, or terms that builders sign.
Among dozens of builders, the tries and the round of warnings may also outlast an overload's first 5 s. That was not played.
