# Bug 644: strangers could write to the log without bound (closed)

**Found by** an independent test of the API's guards. Each HTTP/2 connection that sent GOAWAY with an error made one warning.

**Cause.** All of net/http's complaints went to the log.

**Fix.** The first ten do, and then one in 10 s.

**Cost.** During such a flood, the log may lack another of net/http's complaints.

**Test.** `TestStrangersCannotFillTheLog`.
