# Bug 15: after a long cut, builders took the backlog for a flood

**How it showed.** Sixteen busy relays were cut off for 98 s, within the rating. After the heal 31,137 of their items expired.

**Cause.** A builder had only each origin's savings and a small reserve for old segments, and shut the reserve when its pool was three quarters full.
One deferred segment then made all of that origin's wait, new ones too, and they came at an equal share's pace.

**Fix.** `credit/backlog.go`. Old segments have their own balance, so none makes a young one wait. The rows of an origin's silence are its arrears: it saves for
them while it is silent, and all share a store beside. While arrears wait, the store goes to them in equal parts. The builder's memory bounds all of it, where nothing
bounded it before: no more than 930 MB of bodies. An origin's latest arrears also restore its credit, which had lapsed in the cut.

**Tests.** `credit/backlog_test.go`, with the ledger of a full-size mesh; `a-long-cut-looks-like-a-flood` and `a-backlog-meets-a-full-pool` in `scenarios/regressions`.
In the first reproduction nothing is deferred now, and none of 265,305 items expires.

**At full size,** once, in the simulator: 4,000 relays in 16 shards, 40 builders and 19,000 items/s. Half of the relays were cut off for 35 s, and from 8 s before the heal a tenth squatted
(`full-blocks`), half of them behind the cut. The five builders that we sampled held at most 594 MB of bodies. The simulator has no true memory. In the siege `hoards-and-answers`, over 80 ticks, one real builder's heap reached 1,284 MB.

**Still open.** That run failed. For 8 s after the heal those builders gained almost nothing, old or new, as in [bug 95](bug-95-a-storm-of-dials.md), which has since been eased. And the backlog then took 12 s more. So **40,177 of 949,579 items expired** at honest relays, with lives of 50 to 60 s.
With 500 relays and 5 builders the same run passes. `scenarios/open/a-long-backlog-is-late.toml` shows only the lateness.

**Cost.** Nothing tells a cut from a flood that was kept back. So hostile relays that fall silent can make every builder carry 625,000 items at once, and then 125% of the rating.
While they do, a busy honest relay's backlog beyond its own savings comes no faster than each of theirs. Relays defer as before, since they have no memory to spare.

**Attacked.** Someone who did not write it found two things.

- **Arrears can fill every block with copies,** and a busy honest relay's items then expired. That is mended: see [bug 28](bug-28-a-backlog-after-a-halt.md).
- **The room does not keep a builder within 2 GB. This is open.** In the siege, with the limits on arrears lifted so as to get there at once, one real builder held 2.75 million items of 330 bytes, and its other feeds answered heavily.
  Its live heap was 1,415 MB. But the room leaves out the chain's ledger, which hostile arrears feed at 125% of the rating: four million included items took 499 MB. Vetting a full block took 298 MB more, so **2,212 MB** in all.
  Those parts were put together in one process; no run of a network has got there. `TestABuilderWhoseRoomIsFullFitsInItsMemory` adds them up, and is expected to fail.
  A smaller room would defer honest backlogs again. To count the ledger against the shared room is untried.

The full-size run was begun again after bug 95's fix, and stopped before the heal for lack of time. So how many items expire in it now is not known.
