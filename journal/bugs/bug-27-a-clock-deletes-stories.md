# Bug 27: a wrong clock deleted the stories

**Found by** the review at 2efa78f.

**How it showed.** A relay started two hours ahead, heard nobody, and was restarted. An item that it had told as included half a minute before was a 404.

**Cause.** The store pruned by the node's time, confirmed or not. A confirmed one can be wrong too.

**Fix.** A relay forgets no story, in memory or on disk, until its time has gone by the steady clock alone for 12 minutes: the longest life, and the retention.
A disk whose checkpoints fail gives up its old items by the steady clock too.

**Test.** `TestNoClockTakesAStoryOffTheDisk`.

**Cost.** Old stories stay for 12 minutes after each start. A relay that never runs for so long deletes none: about 1 MB a minute at the busiest.

**Attacked.** Someone who did not write it read every place that prunes, and ran its test again. None deletes a story by a clock that has just been set. A far expiry can keep stories too long: see [bug 13](bug-13-all-clocks-ahead.md).
