# Bug 1641: resends outlast an overload

**Found** while [bug 1640](bug-1640-a-short-burst-feeds-an-overload.md) was mended. bd8b7124 has it too.

**How it shows.** In the simulator 32 relays are offered 130% of their rating for 26 s, and then 90%. The wallets resend what is refused. Answers `over_rating` go on long after the six ticks in which they must end.
It is the same from 120% to 300%, in one mesh, and from 130% in two shards. The 125% and the 90% hold in all those runs, and with no resends the refusals end in time.

**Cause.** The refused items are still offered after the new load has fallen, so the overload has not ended for the relays. The backlog drains only by what the load leaves of 110%.
Each try also counts as demand, so a small backlog looks several times larger than it is.

**Not tried.** A resend could say that it is one, and count once. That would shorten only the tail, since the backlog is real.

**Test.** `scenarios/open/resends-outlast-an-overload.toml`.
