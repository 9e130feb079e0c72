# Bug 2192: the Go client followed a relay's redirect (closed)

**Found by** a review of the design, on real processes.

**How it showed.** After a 307, it sent its POST to any address that the relay named.

**Cause.** That is net/http's default.

**Fix.** No request follows a redirect, even with the caller's own HTTP client. The follower's own guard is gone.

**Cost.** A gateway that redirects must be named by its last address.

**Tests.** `TestNoRedirectIsFollowed`.
