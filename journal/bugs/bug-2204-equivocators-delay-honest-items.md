# Bug 2204: relays that equivocate break the six ticks at full size (open)

**Found by** the audit, in `sharded-hostile` on 160 real machines.

**How it shows.** The wait's p99 was 5.09 ticks, and 60,512 pairs of an item and a builder were late, or 197,747 with nothing set apart. No item of an honest relay expired. The run was void, since too many machines were short of time.

**Cause.** Builders [pass the conflicting segments to each other](../bequests-in-turns.md) in place of their usual exports, and fall behind.

**Left to try.** Keep part of each tick's exports for honest relays' segments, and repeat the run on quiet machines.

**Test.** None that fits one machine.
