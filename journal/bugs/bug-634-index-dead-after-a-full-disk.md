# Bug 634: after a start on a full disk, a builder's index never opened (closed)

**Found** by two independent tests, of the builders and of what the code assumes of its libraries, on real processes.

**How it showed.** A builder started with one block free. Long after there was room, it answered 503 to every fate, and passed all three probes.

**Cause.** When the disk refused Pebble's last write, the abandoned `Open` succeeded all the same. Nobody closed that database, so the process kept its lock.

**Fix.** It is closed. And while the index can't be opened or written, or some batch can't be indexed, the builder logs that once, says so in its status, and fails `/readyz` and `/syncz`. It tries a failed batch again every 5 s.

**Tests.** `TestAnIndexWhoseLastWriteAtTheStartFailedOpensLater` and `TestABuilderThatCannotIndexSaysSoAndMendsItself` failed without the fix. Both first cases now pass on real processes.

**Cost.** Such a builder is not ready, though it may still vote and serve its pool.
