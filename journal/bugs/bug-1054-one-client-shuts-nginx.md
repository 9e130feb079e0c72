# Bug 1054: one client's bad requests made nginx refuse everybody (closed)

**Found by** an independent test of the connectors, on real processes.

**How it showed.** Behind `deploy/nginx.conf`, one address posted 700 KB with a control byte in a header, about 130 times a second. Eight other addresses got a 502 for 136 of 200 good items, and for 62 in a second run. Every relay was ready. HAProxy's file did not have this.

**Cause.** A node answers such a request with 400, and closes with the body unread, which resets the connection. By default nginx takes a node away from all clients for 10 s after one failure. The sender then moves to the next node.

**Fix.** `max_fails=0` for relays and builders, so a failure affects only its own request. Streams still count failures, since they must get past silent builders, so there nginx refuses a body.
[A test of that fix](../reviews/bugs-1051-1053-1054.md) still shut out streams: a builder's redirect of `/v1//stream` with a long query overflowed nginx's buffer. nginx now passes on the cleaned path, which needs no redirect.

**Cost.** While a node's machine is silent, each request of its clients waits 2 s for a connection before it goes to the next node.

**Test.** `test_nginx_takes_no_node_away_for_a_request_that_broke_its_connection` fails with the old file.
