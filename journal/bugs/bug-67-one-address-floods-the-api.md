# Bug 67: one address kept wallets from a relay, and blinded its metrics (dials from many addresses are open)

**Found by** the review at 2efa78f.

**How it showed.** With 1,900 connections asking a one-core relay for `/metrics`, over half of an honest wallet's submissions took more than 2 s. Eight connections that asked and read nothing made most scrapes fail.

**Cause.** Connections were shared by source, and requests were not, so goroutines that were always ready kept the loop and the prover from the core. A scrape held one of eight places while its answer was written.

**Fix.** Every request takes a turn, shared by source, but a submission that is accepted or refused. Metrics are gathered in a turn of their own, and then sent like any download.

**The dials, measured** by someone who wrote none of the code. A real relay had one core, and a flood two others, over loopback. Each dial sent a request or a ClientHello.
For 7 s, wallets submitted 28 items on kept connections and 28 on new ones, and a member made 14 handshakes. Each row is one run.

| flood | new connections with no answer in 2 s | member's dials that failed | relay's CPU |
| --- | --- | --- | --- |
| API, 65,000/s from one address | 11 | 0 | all |
| the same with the guard, 90,000/s | 0 | 0 | 18% |
| peers' port, 71,000/s from one address | 0 | 9 | all |
| the same with the guard, 96,000/s | 0 | 0 | 16% |
| API, 66,000/s from 60,000 addresses | 10 | 0 | all |
| peers' port, 78,000/s from 60,000 addresses | 0 | 8 | all |
| API, 5,000/s from 60,000 addresses | 0 | 0 | 77% |

On kept connections every item was accepted within 0.7 s, in every run. So the harm is at the flooded port alone, where we take it that the kernel's queue overflows and drops honest dials with the rest.

**The guard.** Most of a dial's cost is spent before the node can read a byte, so only the kernel can turn it away, by its address alone.
In a second in which a port has had over 2,000 dials for each core, an address that made over 500 of them goes into a socket filter, which drops its SYNs for up to 30 s.
It lists 64 at most, and works only on Linux. It spares the roster's addresses, so that no flood from beside a member shuts that out, and this machine's own.

**What is open.** A flood from so many addresses that none stands out, or from one that is spared. The rows for 60,000 addresses were run without the guard, which would list none of them.
Accepting at a fixed pace would turn honest dials away in the same proportion.

**Test.** `TestRequestsAreHeldToARateAndWalletsAreNot` and `TestScrapersThatReadNothingKeepNoOtherWaiting`, in `internal/world/api`. `TestTheKernelIgnoresTheDialsOfAFloodAndOfNobodyElse`, in `internal/world/edge`. `TestTheKernelIgnoresSomeDialsOfAFloodFromManyAddresses`, beside it, is expected to fail:
it engages a one-core guard with 70,000 dials from 60,000 addresses, sees it shun one loud address, and then gets every dial of the others through the kernel. The first test made too few dials for the guard to act.

**Cost.** Each core answers at most 2,000 other requests a second; more wait. Metrics are no longer compressed. A proxy on another machine that opens over 500 connections a second is shunned too, while the port is flooded.

**Attacked** by someone who did not write it. A stranger could still be answered with no turn and no upload: a chunked body that is an item alone, with a `sent` that any relay refuses. A refusal of less than a whole submission now takes a turn. `TestARefusalThatCostNoUploadTakesATurn` fails without that.

**Left to try.** Shunning whole networks, for a flood from a few of those. Giving the roster's addresses a listening queue of their own, by `SO_REUSEPORT`, so that no stranger keeps a member from linking. For a newcomer among a botnet's dials, nothing that we know of.

**Memory.** On real processes, 6,800 dials a second from 50,000 addresses, which was all that two cores made, took a one-core relay from 70 MB to 104. It was ready as soon as they ended (one run).
