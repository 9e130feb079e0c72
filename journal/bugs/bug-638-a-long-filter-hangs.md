# Bug 638: a subscription with a long filter gave no event and no error (closed)

**Found** by an independent test of the clients, on real processes. With 200 accounts, both clients retried for ever.

**Cause.** The HTTP server or a proxy turned the request down before any builder read it, and the clients counted only a builder's own errors.

**Fix.** That refusal may be a 400, a 414, a 431 or a reset. So with over the documented 100 accounts, and until a stream has once opened, any failure but a builder's own 429 or 503 counts as a rejection.

**Tests.** `TestALongFilterThatNoBuilderTakesIsAnError` and its Python namesake failed without the fix. The first case now fails at once.

**Cost.** A filter of over 100 accounts also fails, and doesn't wait, if every builder is down at its start.
