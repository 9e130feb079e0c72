# Bug 430: a gateway that has restarted lacks credit (fixed)

**Found by** the first run of `large-faults.toml` at full size, in the simulator. It refused 1.39% of valid items, where the bound is 0.1%.

An origin's allowance decays while it is silent, and rises only about four ticks after the others hear of its demand. A gateway's recovered log has also spent its savings by then.
So for about 3 s after it said that it was ready, it refused much of its load with `no_credit`, and some items that waited for credit ended `unconfirmed`. Every refusal was explicit.

That run showed two worse faults, which are mended. These figures are of a simulated gateway with 3,800 items a second, among 800 relays:

| | pairs late or never covered | ready after |
| --- | --- | --- |
| before | 5,501 | 10.1 s |
| recovered segments grow only as fast as other nodes' reserves pay for | 0 | 10.6 s |
| and the log is checked on every core | 0 | under 4 s |

**The fix** is a warm-up (`credit/warmup.go`). A gateway reads its former load from its saved segments, and the segments of its recovered log declare that load.
They stay within its savings until its credit has risen, and it reports ready only then. No rule by which others judge an origin has changed.

**This moves the refusals, and doesn't end them.** The gateway says `not_ready` for longer, which a balancer can route around, in place of `no_credit` while ready. Each row is one simulated run of 3,800 items a second:

| | ready after | refused once ready | `unconfirmed` once ready | refused from its start on |
| --- | --- | --- | --- | --- |
| `a-gateway-restarts`, before | 3.7 s | 3,700 | 2,469 | 16,000 |
| with the warm-up | 4.7 s | 0 | 0 | 15,500 |
| `a-gateway-returns-with-its-credit`, before | 3.2 s | 1,700 | 1,081 | 13,600 |
| with the warm-up | 7.2 s | 0 | 0 | 24,600 |

In the second scenario the gateway's own builder has restarted too, and takes 6 s to see that the network is calm. A warm-up that didn't wait for that was ready after 5.2 s, and then refused 883 items.

**A mistake.** The first warm-up, which those rows are of, always began by declaring twice the load, and gave up in an overload. It passed its scenario, and failed on three other seeds of five:
where the network was not known to be calm, the declaration itself looked like an overload. It now doubles only in a calm, and doesn't give up. Seeds 1 to 8 pass, with 17,000 to 28,000 items refused as `not_ready`.
It also left out relays of about 700 items a second, which refused 3 to 6% on three seeds of six, and now none. Not charging their saved segments to their savings gained nothing more.

**Not built.** Others could keep an origin's rate while it is silent. Nodes that restarted too would not know it, and would defer the gateway for good, which is worse than a refusal. And hostile relays could earn rates in turns, and spend them together.

**Test.** `scenarios/regressions/a-gateway-returns-with-its-credit.toml`, `a-warm-up-looks-like-an-overload.toml` and `a-small-gateway-restarts.toml`. The first scenario still fails by its cold start, which is [bug 545](bug-545-a-gateways-load-leaps.md).
