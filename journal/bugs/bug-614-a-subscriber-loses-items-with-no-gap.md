# Bug 614: a subscriber lost items, got no gap, and stayed with a builder that was cut off (closed)

**Found** by an independent test of the clients, on real processes. With its builder cut off for 25 s, a subscriber missed 46 of 57 items.

**Cause.** A builder that caught up announced each batch, and said nothing of the items that it had never covered. It also went on sending heartbeats while it was not ready, and clients left only a silent builder.

**Fix.** A builder remembers each segment that its stream has had, by its digest, and whether it left items out as expired. A batch with any other segment has a gap before it, whose reason is `items`.
A builder that is not ready, and has covered nothing for 3 s, ends its streams. It refuses new ones with a 503, unless it owes the reader events. Both clients now leave a silent builder at once, and don't try it for another 15 s. HAProxy closes the streams of a builder that is down, and nginx tries the next builder after a 503, or 7 s of silence.

**Tests.** `TestAnItemThatWasIncludedWhileABuilderWasAwayHasAGap`, `TestAStalledBuilderGivesAReaderWhatItOwesAndNoMore` and `test_a_stream_leaves_a_builder_that_is_not_ready` failed without the fix. On real processes the subscriber now misses no item in the cut, whether direct or through either proxy, or in a pause of 30 s behind nginx. In a pause of 12 s it missed 19 of 28, with three gaps. Four healthy builders had no gap in 45 batches.

**Cost.** 72 bytes for each pending segment, a look at each item's expiry, and a hash for each segment of a batch. One status a second while a stream is open and nothing is covered. A stream that is opened before its builder is ready may get a 503.

**Considered.** Ending the streams of every builder that is not ready would starve all readers just when all builders are short of time, and still cover items. A browser never reconnects after a 503, so a request with `Last-Event-ID` is only ended, and behind nginx it stays with its builder and gets the gaps.

The lab's observer fails a run on a gap that skips events. The new gap skips none, and the audit already judges what a builder didn't cover. The outside check doesn't let it excuse a jump in the heights.
