# Bug 86: valid items are refused within the rating (open)

**How it shows.** Valid items can be refused within the rating: in a shard that reaches no builder, beside lying builders, as many relays return, and when items average over 330 bytes. `scenarios/open/a-shard-with-no-builder.toml` shows the first, with a third refused. `conformance/run large-items` shows the last: of items of 512 bytes at nine tenths of the rating, 14% are refused.

**Cause.** A shard with no builder keeps its old part of the rating, terms are not vouched for, and large items count for more than one.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** vouch for terms.
