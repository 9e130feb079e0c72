# Bug 430: a gateway that has restarted lacks credit (open)

**Found by** the first run of `large-faults.toml` at full size, in the simulator. It refused 1.39% of valid items, where the bound is 0.1%.

An origin's allowance decays while it is silent, and rises only about four ticks after the others hear of its demand. A gateway's recovered log has also spent its savings by then.
So for about 3 s after it says that it is ready, it refuses much of its load with `no_credit`, and some items that waited for credit end `unconfirmed`. Every refusal is explicit.

That run showed two worse faults, which are mended. These figures are of a simulated gateway with 3,800 items a second, among 800 relays:

| | pairs late or never covered | ready after |
| --- | --- | --- |
| before | 5,501 | 10.1 s |
| recovered segments grow only as fast as other nodes' reserves pay for | 0 | 10.6 s |
| and the log is checked on every core | 0 | under 4 s |

**Left to try.**

- Let an origin keep its rate while it is silent. Nodes that restarted too would not know it, and hostile relays could earn rates in turns and then spend them together.
- Have recovered segments declare demand. A third of the relays doing that at once would look like an overload.
- Have builders lend for a leap, and tell each other so. That needs a message.

[Several seats](../gateways.md#one-seat-or-four) should shorten it, since each has savings of its own.

**Test.** `scenarios/open/a-gateway-restarts.toml` is expected to fail.
