# Bug 757: no alert fired while nothing became final, or a node waited for its seat (closed)

**Found by** an independent test of the operator's tools, with Prometheus and the shipped rules. Neither case raised an alert in 310 s.

**Cause.** `tidewater_height` is the decided height, which goes on rising while too few relays witness. No metric had the final height. And a node that waits for its seat has no status, so it serves no `tidewater_ready` for NotReady to match.

**Fix.** `tidewater_chain_final_height` has the final height, and NothingFinal pages when only that stands. NotReady also fires for a node that is scraped and has no `tidewater_ready`.

**Cost.** A new node pages while it waits to be admitted.

**Tests.** `TestTheMetricsTellAFinalHeightFromADecidedOne`, and two cases in `deploy/alerts_test.yml`.
