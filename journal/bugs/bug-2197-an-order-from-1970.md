# Bug 2197: an order from 1970 never ended, and held up others (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** Such orders stayed `pending`, and good orders beside 300 of them took over 60 s.

**Cause.** A node rejects a whole request if one ID has an expiry before 1973, and orders share their requests.

**Fix.** [The fix of bug 2147](bug-2147-a-false-never.md) asks by the items' bytes, whose expiry can't be a mistake. So such an order lapses.

**Cost.** None.

**Tests.** `TestAnOrderFrom1970Lapses`.
