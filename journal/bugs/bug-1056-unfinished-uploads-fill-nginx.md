# Bug 1056: one client's unfinished uploads fill nginx (open)

**Found by** an independent test of the connectors, on real processes.

**How it shows.** One address holds 4,500 uploads that stop after 2 KB. Eight other addresses then get no answer to 160 of 160 items, nor to their streams. With 300 uploads, or behind HAProxy's file, all are served.

**Cause.** nginx buffers an upload, so the relays' sharing never sees it, and `deploy/nginx.conf` lets one address have all of its connections.

**Left to try.** No fix was attempted. `limit_conn` would cap uploads, but it counts a connection only once its header is whole, so unfinished headers would do the same.

**Test.** `TestOneClientsUnfinishedUploadsLeaveRoomAtNginx` is expected to fail.
