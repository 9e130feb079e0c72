# Bug 361: a restarted relay says `not_ready` to an expired item for longer (open)

**Found** by [the outside check of bundles](../reviews/review-from-outside-of-bundles.md): `conformance/run relays-forget --seed 125700`, on busy cores.

**How it shows.** A relay came back with an empty disk, and was ready 1.5 s after its start. At 3.8 and 4.0 s it was sent two items again that had just expired, and said `503 not_ready`.
Promise 23 of the outside check counts refusals from 2 s after a relay is ready, and these were 2 of 1,196, over its 0.1%. The other 32 such answers in that run came sooner.
All 34 were to items with under 3 s left. The answer is true, and [the API](../../docs/api.md#errors) allows it.

**Likely cause,** not tested: a relay rejects an item for its expiry only once builders have borne its clock out. That once took a third of them, and now takes [a quorum](../../docs/protocol/finality.md#dating-a-start).

**Test.** It shows only if such a resend falls in those seconds, so `conformance/known.py` marks it as by chance. The mark excuses at most 2 refusals, in that script alone.
