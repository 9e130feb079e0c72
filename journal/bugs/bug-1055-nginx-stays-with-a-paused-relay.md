# Bug 1055: nginx keeps a client with a relay that is paused or cut off (closed)

**Found by** two independent tests of the connectors, on real processes.

**How it shows.** With three healthy relays, `submit --wait` and `pay_once.py` get nothing through `deploy/nginx.conf` while the client's own relay is paused or cut off. Nobody is told anything false. A kill or a restart is got past in 4 to 5 s, and HAProxy got past all four faults.

**Cause.** The hash pins the client. Free nginx asks no node whether it is ready, and a submission must not be sent on after a 503 or a silence (bug 791).

**Fix.** Each request first asks `/readyz` by `auth_request`, of the client's node and then of the next ones, and goes to the first that is ready. The question is safe to repeat, and its failures can count, since it carries nothing of the client's. The submission is still sent once.
Counting a submission's own 503 does not work: nginx counts it only if it also sends the request on.

**Tests.** `TestNginxTakesAClientAwayFromARelayThatIsNotReady`, `TestNginxGoesPastAPausedRelayAndSendsASubmissionOnce` and `TestNginxPassesOnANodesRefusalWhenNoneIsReady`.
