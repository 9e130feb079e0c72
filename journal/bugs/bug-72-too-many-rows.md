# Bug 72: an honest Have could have too many rows

**Found by** the review at 2efa78f.

**How it showed.** A new link's backlog and a tick's news came to 273 rows, of at most 256. That is a ban.

**Cause.** The two were bounded together by bytes, and not by rows.

**Fix.** By rows too. The rest of the backlog goes in the next tick.

**Test.** `TestNewsAndBacklogTogetherFitInAHave`.

**Cost.** None to speak of.
