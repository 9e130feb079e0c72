# Bug 21: a stranger's request took gigabytes

**Found by** the review at 2efa78f.

**How it showed.** `POST /v1/roster` with `{"changes":[0,0,0,...]}`, and no key. One request of 3.7 MB took a builder from 56 MB to 770, and a stream of them to 4 GB in 20 s.

**Cause.** The body's bytes were bounded, and not what they decode to: two bytes make a `Change` of 112. The decoding also came before the request's turn, so any number ran at once.

**Fix.** `roster.ParseJSON` counts the commas first, which bounds the elements of every list whatever the keys are called or how often they are repeated. It runs in the request's turn, of which there are two. Six such requests at once now take a real builder to 88 MB.

**Test.** `TestARequestToChangeTheRosterDecodesToLittle` and `TestTheLargestRequestIsStillDecoded`, in `internal/world/api`.

**Cost.** None: no request that could be granted has as many commas.

**Attacked** by someone who did not write it. It broke. A request that lost its share of the memory was hung up on, but went on waiting for its turn with its body if it had sent a byte ahead: net/http then no longer watches the connection. About 900 requests of 3.6 MB in 12 s took a builder with one core to 2,246 MB. Hanging up now ends the connection's requests too, and the same run peaks at 498 MB. `TestARequestThatLosesItsShareOfMemoryStopsWaiting` fails without that.
