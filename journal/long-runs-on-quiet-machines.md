# A gateway and a follower, on machines of their own

## The questions

The long runs of [a gateway](sparing-the-log.md) and of [a follower](followers.md) shared four cores with other work, and missed their bounds on refusals and on time. Power cuts were emulated.
So each gets a rented machine of 8 cores, and the power cuts get four more.

1. Does a gateway keep its bounds for 15 minutes under each of its three loads, refusals too?
2. Does a follower keep its bounds with 10 minutes of history?
3. Does a real power cut lose any item that a gateway called accepted?

## The answers

Real processes at 0824d483, once each. The hosts stole 4 to 5% on average. [The guide](../docs/operations.md) has the gateway's memory and disk.

| a gateway, for 15 minutes | refused, or `unconfirmed` | `replicated`, p99 | ready after a kill |
| --- | --- | --- | --- |
| 4,000 single items a second, `free` | 0.002% | 603 ms | 1.5 s |
| 780 single items, `rated`, beside their clients | 1%, all in the first three minutes, with 101 answers over 2 s | 1,225 ms | 1.3 s |
| 25,000 in bundles, `rated` | **4.6%** | 1,118 ms | **3,001 ms,** for a bound of 3,000 |

Every item that was checked after the kill was included. With `free`, 54 requests also lost their connections before the kill, which we did not trace.

**The run with bundles stalled in its fourth minute, and in its ninth and tenth.** For about 20 s in the fourth and the ninth, most requests ended `timeout` or `unconfirmed`. The chain kept its pace, no sync took 100 ms, and no step 90.
We took a profile in the tenth minute, after the first two. A third of the gateway's CPU went on the notices' tags, and an eighth on looking for endings.
Our guess is that once over 32 bundles wait, the 16,384 remembered lookups of endings turn over, and the loop does them again itself. That would make a short stall last. It is not shown.

**Power cuts.** A gateway took 1,000 items a second, sparing its log, beside two hosts with a relay and a builder each. It lost its power four times: twice with both other hosts, and twice just after being cut off from them.
All 98,109 items that an answer had called accepted were included, 628 `unconfirmed` ones among them.

**The follower** had 5 cores, and its clients and the network 3. Its streams kept their bound, and its reads did not. The clients themselves sent 2.7 s late at p99, so we guessed that they were short of cores.
**That was wrong, or not all.** With 8 cores for the follower and 16 for the rest, at b8759b43, it answered only about 2,200 reads a second, and used 3.4 cores. That host stole 15%. Something other than cores bounds the reads, at the follower or in the clients, and we took no profile. [A later run](what-bounds-a-followers-reads.md) did.

Two plays of `conformance/followers.py` also failed at 16f08909, once each: see bugs [1692](bugs/bug-1692-a-follower-omits-a-gap.md) and [1693](bugs/bug-1693-a-follower-keeps-a-damaged-amendment.md).
