# Bug 77: a long cut's backlog, and a long tick's return, are late

**Found by** the review at 2efa78f.

**How it showed.** After a cut of 100 s at 1,900 items/s, the backlog reached the other side up to 1.5 s late. And with a tick of 3 s, a relay that restarted while no builder was up took 12 s to return.

**Causes.** A builder had eight pulls for old rows out at once, and two on a link. That is about 20 MB/s, and 60 MB had to cross in 3 s. And a starting node waited four ticks to hear the time from builders.

**Fix.** A builder has 8 MiB of those pulls out, and a fifth of that on a link whose last answer came within 300 ms. The wait for builders is 6 s at most.
More pulls in all, with still two on a link, cured neither scenario. Five on every link, however slow, made new items late in one.

**Tests.** `a-backlog-is-late-after-a-long-cut`, `a-long-backlog-is-late` and `a-long-tick-returns-late` in `scenarios/regressions`. Each failed before.

**Cost.** A new segment's answer may wait behind 1.5 MB of old ones on its link, where it was 0.5. With a tick of over 1.5 s, a starting node gives builders fewer ticks, and at least 3 s.

**A third cause** showed when [receipts](bug-25-one-disk.md) moved the timing of `a-long-backlog-is-late` from 5.96 ticks to 6.13. A builder's wants for the backlog stay listed after the mesh has met them,
and a shared patch took the smallest segments first, old or fresh. So a new segment that only a patch could bring was left out of one after another. Fresh ones now go first, and the scenario takes 4.73 ticks.
`TestASharedPatchTakesAFreshSegmentBeforeSmallerOldOnes` shows it.

**Among hostile peers** a node's other waits were in ticks too. With a tick of 3 s, a relay among mute peers took 27 s to return, a builder among mute feeds 21, and a relay whose nearest builders lied about the time 18.
Now each wait has a bound in seconds: 6 for any one input, which is two of the longest ticks; 3 and 3 for a forgotten column; 5 for old segments to stop coming; 8 before a node goes by builders; and 9 for those that deny its time.
And a starting relay passes over a builder that denies its time at its next wake, and not at its next tick. `mute-peers-`, `mute-feeds-` and `lying-builders-at-a-long-tick` in `scenarios/regressions` each failed before.
Sixteen simulated returns at 3 s, of a relay or a builder beside mute, amplifying, squatting or censoring relays, all took under 10 s; seven had not.

That costs a long tick some patience. A node may be ready before a large set has been described to it, and a relay whose builders deny its time goes by its peers after three ticks, and not fourteen. It goes on asking builders, as before.

With seeds 4 and 5, `a-long-backlog-is-late` was late too. A backlog that is larger, or on fewer links, is still late: that is [bug 15](bug-15-a-backlog-is-no-flood.md).

**Attacked.** Someone who did not write it added a cut of 16 s to `builders-on-thin-lines`. After the heal 132 of 84,602 pairs were late and 23 never covered, the worst at 7.95 ticks; at 24b9e9e it was 37, 24 and 7.33.
Nothing expired. The extra pulls are not the cause: see [bug 82](bug-82-shortages.md), where it is open.

Another found that **the last fix had a bug.** To pass over deniers, a starting relay doubted every builder that agreed with it too, though none denied. So each start cost more links, and four of CI's scenarios changed their verdicts.
Now it doubts none until one denies. `TestARelayWhoseTimeNobodyDeniesDialsOnlyItsOwnBuilders` fails without that.

**Still open.** They also gave ten of the relays in `lying-builders-at-a-long-tick` a wrong clock. With clocks 5 s behind, one to four took over 10 s to return with each of four seeds; before these fixes it was eight, with the first seed. With clocks an hour out, three runs of eight failed. We did not trace why.
That is `scenarios/open/a-wrong-clock-among-liars-at-a-long-tick.toml`. With no liars, or with a tick of 500 ms, all returned in time from an hour ahead, in one run each.

**Left to try.** Weighing the time as each builder is heard, and not once a tick, while a relay is starting.

**Tried, and not enough.** A starting relay weighed the time as soon as a third of the builders had denied it. In the open scenario the slowest return fell from 17.5 s to 15.2, simulated. It was not kept.
The late relay's clock is still unconfirmed in its fifth tick.

**Traced,** in the simulator. The late relay's first four builders are the liars. It needs five that agree, and it has two links. It hears its fifth builder at 8 s, and has five that agree only at 16 s. Two of eight seeds fail.
It also dials builders that it has asked. Forbidding that changed neither seed, and weighing the time at every wake as well left them at 15.2 and 11.5 s. Neither was kept.
