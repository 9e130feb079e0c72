# Bug 711: a relay whose only link is to one builder says `unconfirmed` too often (closed)

**Found by** the outside check, once [bug 477](bug-477-only-a-new-builder-in-reach.md) was fixed. It costs only time: each such item is logged, covered within six ticks, and included.

**How it shows.** On real processes with one shard, a relay is cut off from all but one builder for 30 s. From 1 to 9 of its requests for `replicated` end `unconfirmed`, and 1 to 6 of those are outside repair.
594437d does the same if the script changes no key.

**Cause.** With one shard there are no exports, so the other builders get the segment by backfill, 1.3 to 1.4 s after the first builder. An item that has also waited a whole tick for its segment misses the 1.9 s that a request lasts.

**Fix.** A builder gave the mesh two ticks to bring each segment, though the mesh had brought none of that relay's. Once it has had to ask for an origin's segment, it now asks for the next as soon as another builder announces it, until a feed offers that origin again.

**Cost.** With one shard, a few segments of a relay that is far away in the mesh come by backfill where the mesh would have done. The first segment after a cut is as slow as before.

**Tests.** `TestWithOneShardABuilderWaitsForNoMeshThatHasStoppedBringingAnOrigin`, and `conformance/run only-a-new-builder-in-reach`, which has lost its mark. Side by side on real processes, it had 6 such answers before, and passed after.

At first the fix noted origins while it went through a map of rows, so what it asked for depended on their order. `TestARunReplaysExactlyOnAnyNumberOfThreads` then failed in 16 runs of 36. It now notes them afterwards.
