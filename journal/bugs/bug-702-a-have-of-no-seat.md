# Bug 702: one builder's announcement crashed all the others

**Found by** an independent test of the fix for [bug 600](bug-600-a-dead-relays-backlog-expires.md), which brought it. No release had it.

**How it showed.** On real processes, with 11 relays in two shards, one builder of four sent Haves that named the sixth origin of the shard that has five.
The three honest builders panicked, in both runs. With 10 relays, or with the code from before that fix, none did.

**Cause.** The decoder holds an origin to the size of the largest shard. The backfill's new table of weights has only each shard's own seats, and was read at whatever origin had been announced.

**Fix.** A builder ignores a row of a Have that names an origin with no seat. It costs nothing, since no honest builder sends one.

**Test.** `TestOnlyTheCellsOfSeatsAreAskedFor`, which panics without the fix.
