# Bug 115: a stranger's headers or ClientHellos filled a relay

**Found by** someone who wrote none of the code, and tried to crash or fill a node.

**How it showed.** Someone who wrote none of the code sent an idle one-core relay 700 connections a second for 5 s, and left each unfinished. Its bound is 250 MB.

| each connection sent | peak before | after |
| --- | --- | --- |
| 2,400 headers of four bytes | 812 MB | 68 MB |
| one `Trailer` header with 2,400 names | 505 MB | 79 MB |
| at the port for peers, a ClientHello that names 7,400 protocols | 359 MB | 66 MB |
| at an API with TLS, one that names 30,000 | 565 MB | 68 MB |

**Cause.** Connections were counted, and their bytes bounded, but not what net/http and TLS make of those before any of our code sees them.

**Fix.** The API stops reading a request's headers after 64 lines, also those that were sent ahead behind another request, and hangs up on as many trailers.
Its TLS may read 4 KiB for a handshake, and then one record for each time that it yields something, since a message of its own can have 256 KiB. At the port for peers, 2 KiB are read before a dial's turn.

**Tests.** In `internal/world/api`, `TestARequestOfManyHeadersIsNotHeldUntilItEnds`, `TestARequestThatNamesManyTrailersIsNotHeld` and `TestTLSIsGivenNoLongHandshakeToHold`; in `internal/world/p2p`, `TestALongClientHelloIsNotParsed`.
Each fails without the fix. The bound after the handshake has no test, but that the longest records pass.

**Cost.** Those limits on clients. Requests that keep within them still take room: with 11 KB of headers on each connection the peak was 165 MB, and with TLS and the longest ClientHellos 232 MB.
Neither was measured beside the rated load.
