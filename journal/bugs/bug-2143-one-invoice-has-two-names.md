# Bug 2143: one invoice had two names (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** `pay_once.py` kept invoice `0017` as `17`, and the command as `0017`, so it was paid twice. A name with a carriage return was paid again too.

**Cause.** Every spelling was a name of its own.

**Fix.** A name of digits is a number in every client. A name with an unseen character, a stray space or decomposed accents is refused. Before either, the clients look for a record under the spellings that earlier releases allowed: any leading zeros, a line end, a space, a tab or a byte order mark. Otherwise the mending of a script would itself pay its invoices again. That list was too short: see [bug 2331](bug-2331-a-mended-name-is-paid-again.md).

**Cost.** Up to 90 look-ups of missing folders for each call. `01` and `001` can no longer be two payments.

**Tests.** The names in `client/testdata/records.json`.
