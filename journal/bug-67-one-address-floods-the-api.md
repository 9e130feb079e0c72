# Bug 67: one address kept wallets from a relay, and blinded its metrics (forged dials are open)

**How it showed.** With 1,900 connections asking a one-core relay for `/metrics`, over half of an honest wallet's submissions took more than 2 s. Eight connections that asked and read nothing made most scrapes fail.

**Cause.** Connections were shared by source, and requests were not, so goroutines that were always ready kept the loop and the prover from the core. A scrape held one of eight places while its answer was written.

**Fix.** Every request takes a turn, shared by source, but a submission that is accepted or refused. Metrics are gathered in a turn of their own, and then sent like any download. **Left:** nothing bounds the rate of new connections at either port, each of which costs about 0.15 ms.

**Considered for the dials, and not built.** Most of a dial's cost is spent before the node can read a byte, so only the kernel could turn it away, by its address alone.
Accepting at a fixed pace would do that to all addresses alike: a flood at ten times the pace would then turn away nine honest dials in ten, where today it costs them nothing.
A socket filter that shuns the busiest addresses for a second would end a flood from a few. But it would shut out a member who shares an address with the flood, whose handshakes nobody can spend today, and it can't list a botnet.

**Test.** `TestRequestsAreHeldToARateAndWalletsAreNot` and `TestScrapersThatReadNothingKeepNoOtherWaiting`, in `internal/world/api`. `TestANodeNeedNotTakeUpEveryDialOfAStranger`, in `internal/world/p2p`, is expected to fail.

**Cost.** Each core answers at most 2,000 other requests a second; more wait. Metrics are no longer compressed.

**Attacked** by someone who did not write it. A stranger could still be answered with no turn and no upload: a chunked body that is an item alone, with a `sent` that any relay refuses. A refusal of less than a whole submission now takes a turn. `TestARefusalThatCostNoUploadTakesATurn` fails without that.
