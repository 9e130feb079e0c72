# Bug 31: a censored relay that missed its vouchers never left its builder

**Found by** the review at 2efa78f.

**How it showed.** A relay's peers and builder censored it, and it restarted, or stalled for 700 ms, just after its last items. All ten expired.

**Cause.** A segment was judged once. A stall excused it for good, and a restart forgot it.

**Fix.** `relay/pursue.go`. A relay remembers its live segments that too few have vouched for. Once a block has passed one over, it shows its column to one builder after another, until a third have had it.

**Tests.** `a-censored-relay-restarts` and `a-censored-relay-stalls`, in which nothing may expire. Their items were still late at first, which is bug 81.

**Cost.** A round of links for each relay whose unvouched segment a block leaves out. With no chain, for each relay that restarts with items pending.

**Attacked.** Someone who did not write it ran the scenario with a restart of 5 s, two restarts, three stalls, a cut, and a restart in a halt. All of the relay's items were included.
In the halt they were still covered late, as they were with no chain. By reading, after a large heal every relay whose backlog misses the first block makes its round of links at once; those are now [rationed](bug-95-a-storm-of-dials.md).
