# Bug 1212: the follower missed payments before its stream opened (closed)

**Found by** [an independent test](../reviews/review-of-the-call-that-pays.md), on real processes. A proxy passed on the builder's status, and broke its streams for 18 s.

**With no chain,** the follower said when it began, and then never printed a payment that was sealed and had expired before the stream opened. It read sealed batches only after a `gap`, and a first stream has none. It now reads them at the start too.

**With `--after` above the chain's height,** as after a typing error, it printed what the stream brought and so looked healthy. But it read no batch, so it filled no gap. It now waits for that batch, and says so.

**Tests.** `test_with_no_chain_it_prints_what_was_sealed_before_its_stream_opened` and `test_it_does_not_begin_after_a_batch_that_is_still_to_come`.
