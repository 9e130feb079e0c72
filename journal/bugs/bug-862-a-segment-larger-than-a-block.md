# Bug 862: after a raise from a tiny rating, a `replicated` bundle fitted no block (closed)

**Found by** an independent check of clients' records, on real processes.

**How it showed.** The rating went from 5 to 180. A bundle of 900 was `replicated`, and expired beside empty blocks. So did that relay's later items, which linked to it.

**Cause.** A block's room is fixed by the first rating, and a raised ceiling for segments could pass it.

**Fix.** The ceiling stops at a block's room, so such a bundle is refused as `oversized`.

**Cost.** None.

**Test.** `TestEverySegmentFitsABlockAfterAnyRaise`.
