# Bug 640: `submit` never got through a slow line (closed)

**Found** by an independent test on a slow line, on real processes. At 20 KB/s a plain POST succeeded, and every try of the wallet ran out of time.

**Cause.** A wallet gave an upload 3 s, where a relay allows 10.

**Fix.** Once a try has run out of time, both wallets give the later tries 10 s, or half of the item's spare life if that is less.

**Tests.** `TestTheDefaultsServeALineAsSlowAsARelayDoes` and its Python namesake failed without the fix. The first case now gets through at the second try.

**Cost.** A slow line wastes its first 5 s. A relay that is silent after the first such try takes 12 s to leave in Go, and 15 s in Python, in place of 5.

**Considered.** Timing the upload's progress would not do, since the kernel's and a proxy's buffers can take a whole proof at once. A first try of 10 s would slow every failover from a paused relay.
