# Bug 59: the last relay could leave

**Found by** the review at 2efa78f.

**How it showed.** Both relays of a network left, the builders were restarted in turn, and they never voted again. So no block could admit a relay.

**Cause.** Genesis needs relays, and an amendment needed none.

**Fix.** An amendment must leave enough relays to feed over a third of the builders, and is otherwise refused with the number that is needed. The last relay can still be replaced.

**Test.** `TestTheLastRelayCannotGo`, in `internal/format/roster`.

**Cost.** To shut down or remove the last relays, one must admit others first.

**Tried, and not kept.** The rule of genesis, a relay for each two builders. The guide's own rehearsal goes below that, to two relays and five builders, and works.

**Attacked** by someone who did not write it. At the bound, on real processes: one relay was left with five builders, and two with eleven. Every builder was then killed at once and started again. Both chains went on, and served final batches. The first reproduction is refused.
