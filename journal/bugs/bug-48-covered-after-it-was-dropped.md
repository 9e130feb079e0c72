# Bug 48: a relay said `covered`, and 200, for an item that it had dropped

**Found by** the review at 2efa78f.

**How it showed.** After a lost batch a relay held no items, and said `covered` of one until it expired. Sent again, the item got 200.

**Cause.** A notice settled the segment without including the item. The relay dropped the segment, and left the story alone.

**Fix.** No notice settles a segment while an item of it is barred, so the relay still carries the item, and `covered` is true: see [bug 18](bug-18-a-lost-batch-bars-other-items.md). A first fix dropped the item, and said `undecided` and 422.

**Test.** `TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp`, in `internal/node`.

**Cost.** None.

**Attacked.** Only by reading, and by running its test again. Nothing was found.
