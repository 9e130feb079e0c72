# Bug 711: a relay whose only link is to one builder says `unconfirmed` too often (open)

**Found by** the outside check, once [bug 477](bug-477-only-a-new-builder-in-reach.md) was fixed. It costs only time: each such item is logged, covered within six ticks, and included.

**How it shows.** On real processes with one shard, a relay is cut off from all but one builder for 30 s. From 1 to 9 of its requests for `replicated` end `unconfirmed`, and 1 to 6 of those are outside repair.
594437d does the same if the script changes no key.

**Cause.** With one shard there are no exports, so the other builders get the segment by backfill, 1.3 to 1.4 s after the first builder. An item that has also waited a whole tick for its segment misses the 1.9 s that a request lasts.

**Not tried.** A builder could pass on at once what a relay in need gives it.

**Expected failure:** `conformance/run only-a-new-builder-in-reach`, by chance. The same cut on the stage, where messages take no time, did not show it in 320 requests.
