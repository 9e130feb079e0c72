# Bug 118: builders that decline a surrounded relay keep it from all others (open)

**Found by** someone who tried to break the fixes for censored relays.

**How it shows.** We changed the three hostile builders of `scenarios/open/a-lane-of-censors.toml` so that their beats say that they do not subscribe, as one that is short of time does.
**92 accepted items expired,** and reached no honest builder. It was the same without the slower dials of [bug 95](bug-95-a-storm-of-dials.md). With 128 relays and 13 builders, where places are plenty, nothing was late.
The lab has no such attack yet: it is one line in `traitor.twist`, and adding it would change what each seed of the searches draws.

**Causes.**

- All the feeds of a builder that declines look for others, and fill their spare places. A full builder believes a relay's need only at its home, the first of its builders that is alive, and the hostile one is. `TestARelayWhoseHomeDeclinesItFindsAPlaceElsewhere` shows that.
- A relay has two places for builders, and gives them by rank to those that it does not doubt. It judges only those that subscribe. So two that decline, and report that all is well, keep both: `TestTwoBuildersThatDeclineARelayDoNotKeepItFromTheOthers`.

Both tests are expected to fail.

**Tried,** one simulated run each, and not kept:

| | expired | pairs late |
| --- | --- | --- |
| a builder that declines is the first to lose its place | 92 | |
| a relay doubts one that declines, once a block has passed over its segment | 92 | |
| every builder believes a need | 0 | 12 |

The last confirms the first cause. It is no fix as it stands, since a few liars could then take the places of all. The first trial mends the second test, but lets a builder that nobody asked for push out one that the layout chose.

**Left to try.** Count a builder as a relay's home only while its beat lists that relay among its feeds, or believe a need at the relay's next few builders too, at a lower rate. For the second cause, let one that declines lose its place only to a builder that the relay dialled.
