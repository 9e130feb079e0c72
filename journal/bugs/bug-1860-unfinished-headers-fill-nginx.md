# Bug 1860: one client's unfinished headers fill nginx (open)

**Found by** the fix of [bug 1056](bug-1056-unfinished-uploads-fill-nginx.md), of which it is the rest.

**How it shows.** One address opens as many connections as nginx has, and sends half a header on each. Other clients get no answer. The file now ends such a connection after 5 s, and not 60, so the address must open about 800 a second.

**Cause.** `limit_conn` counts a request only once its header is whole.

**Left to try.** A `stream` server in front would count connections. That module is a package of its own, at a path that differs between systems, so the one file would no longer start everywhere.

**Test.** `TestOneClientsUnfinishedHeadersLeaveRoomAtNginx` is expected to fail.
