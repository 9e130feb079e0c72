# Bug 1055: nginx keeps a client with a relay that is paused or cut off (open)

**Found by** two independent tests of the connectors, on real processes.

**How it shows.** With three healthy relays, `submit --wait` and `pay_once.py` get nothing through `deploy/nginx.conf` while the client's own relay is paused or cut off. Nobody is told anything false. A kill or a restart is got past in 4 to 5 s, and HAProxy got past all four faults.

**Cause.** The hash pins the client. Free nginx asks no node whether it is ready, and a submission must not be sent on after a 503 or a silence (bug 791).

**Left to try.** No fix was attempted. Without the hash a client's next try would reach another relay, but items in order would wait for each other's batches.

**Test.** `TestNginxTakesAClientAwayFromARelayThatIsNotReady` is expected to fail.
