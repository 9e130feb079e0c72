# Bug 2200: behind nginx, some streams never leave a paused builder (open)

**Found by** an independent test, on real processes.

**How it shows.** For a whole minute the subscriber got no event and no error, and the follower was not ready.

**Cause.** Neither `location` of streams asks `/ready`. A posted filter's failures don't count, and a follower hangs up before nginx's own timeout.

**Left to try.** Give both locations the `auth_request` and `$builder` of `/v1/`.

**Test.** `test_behind_nginx_a_posted_filter_leaves_a_paused_builder`. The follower's case has no test.
