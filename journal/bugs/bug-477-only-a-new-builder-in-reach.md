# Bug 477: a relay that can reach only a new builder stays cut off (open)

**Found** by [the outside check](../reviews/review-from-outside-of-fates.md), by accident. A relay was cut off while a builder's seat went to a new key. Then the cut healed towards that builder alone.

**Cause.** The relay dials the key that it knows, and is refused. The builder introduces itself only while it needs relays, or to one that it has dialled.
In two runs of three, a relay that did get the introduction still made no link. One of those two was of 99d8466, so this is not new.

**It costs time.** The relay is not ready until it reaches any node that it knows. As in a longer cut, what it had only logged can expire meanwhile.

**Expected failure:** `conformance/run only-a-new-builder-in-reach`.
