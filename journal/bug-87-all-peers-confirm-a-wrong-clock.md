# Bug 87: a relay with one builder believed a wrong clock that its peers confirmed (partly fixed)

**How it showed.** The documents admitted it, but review could not show it, and it was first taken for refuted: a relay whose one link to a builder denies its clock dials others, and
learns the time from a third of them. `scenarios/regressions/wrong-clock-one-builder.toml` holds that, with 256 relays and 4 builders.

**Attacked.** Someone else then ran that scenario with 64 relays and one, two and three builders. With one it failed in both seeds: the relay came up 2 s ahead, about 80 of its items were late, and a few were never included.

**Cause.** It took two builders' denials to outvote the peers. Where there is only one, the peers decided after 14 ticks.

**Fix.** In a network of one builder, a starting relay learns the time from that builder, if it is sure and denies the relay's clock.

**Tests.** `TestPeersCannotConfirmAWrongClockThatTheOnlyBuilderDenies`, and `scenarios/regressions/wrong-clock-sole-builder.toml`.

**Cost.** Such a relay takes the only builder's word, right or wrong. It is not ready while that builder denies its clock over a round trip too long to learn from.

**Left.** The relay still believes its own wrong clock if a hostile builder confirms it too, or if it can reach too few builders for 14 ticks. It [deletes nothing by it](bug-10-two-relays-one-wrong-clock.md).
`TestAHostileBuilderCannotConfirmARelaysWrongClock` is expected to fail.

Both of a relay's builders may be hostile, and then nothing that it hears denies its clock. So the cure is that every starting relay hears a third of the builders: 14 dials where there are 2, at the target,
when [the dials of many relays are a bug already](bug-95-a-storm-of-dials.md). A notice whose date is near the relay's time, and that is known to be the newest, might stand for them. Neither was built.

For a clock that is ahead, which is the case of the test, the dials need not be everybody's: nobody can forge a notice that is new by that clock. So only a relay that has seen none would have to ask a third of the builders, though in a halt
that is each one that starts. One that is behind can be shown old notices. That is by reading.
