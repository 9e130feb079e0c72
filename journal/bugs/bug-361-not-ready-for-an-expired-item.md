# Bug 361: a restarted relay says `not_ready` to an expired item for longer (closed)

**Found** by [the outside check of bundles](../reviews/review-from-outside-of-bundles.md): `conformance/run relays-forget --seed 125700`, on busy cores.

**How it shows.** A relay came back with an empty disk, and was ready 1.5 s after its start. At 3.8 and 4.0 s it was sent two items again that had just expired, and said `503 not_ready`.
Promise 23 of the outside check counts refusals from 2 s after a relay is ready, and these were 2 of 1,196, over its 0.1%. The other 32 such answers in that run came sooner.
All 34 were to items with under 3 s left. The answer is true, and [the API](../../docs/api.md#errors) allows it.

**Cause.** A relay rejects an item for its expiry only once builders have borne its clock out. That once took a third of them, and now takes [a quorum](../../docs/protocol/finality.md#dating-a-start).

In 16 starts of whole nodes in virtual time, a relay was ready after 1.1 to 1.5 s, and borne out 0.65 to 1.15 s after that. So every start had such a gap, and busy cores widened it.

| option | verdict |
| --- | --- |
| Be ready only once borne out | A relay would take nothing while it reaches no quorum. |
| Reject by a witnessed batch that has closed the expiry | It misses the items that have under 3 s left. |
| **Hold the answer until the clock is borne out, for up to 1.25 s** | Chosen. A story waits for a search in the same way, and the two share the limit of 64 clients. |

A relay that no quorum has answered by then still says `not_ready`, as it must.

**Test.** `TestARelayRejectsAnExpiredItemAsSoonAsItIsReady` failed without the fix. `relays-forget` has lost its mark.
