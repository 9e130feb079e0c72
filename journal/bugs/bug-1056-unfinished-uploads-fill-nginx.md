# Bug 1056: one client's unfinished uploads fill nginx (closed)

**Found by** an independent test of the connectors, on real processes.

**How it shows.** One address holds 4,500 uploads that stop after 2 KB. Eight other addresses then get no answer to 160 of 160 items, nor to their streams. With 300 uploads, or behind HAProxy's file, all are served.

**Cause.** nginx buffers an upload, so the relays' sharing never sees it, and `deploy/nginx.conf` lets one address have all of its connections.

**Fix.** `limit_conn` gives an address 512 requests. Beyond that nginx hangs up, since to answer it would go on reading the upload. It counts a request only once the header is whole, which leaves [bug 1860](bug-1860-unfinished-headers-fill-nginx.md).

**Test.** `TestOneClientsUnfinishedUploadsLeaveRoomAtNginx`.
