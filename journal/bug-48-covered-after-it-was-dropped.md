# Bug 48: a relay said `covered`, and 200, for an item that it had dropped

**How it showed.** After a lost batch a relay held no items, and said `covered` of one until it expired. Sent again, the item got 200.

**Cause.** A notice settled the segment without including the item. The relay dropped the segment, and left the story alone.

**Fix.** Such a story is `undecided` at once, since a lost batch may have the item, and sending it again gets 422 with the reason. Since [bug 18](bug-18-a-lost-batch-bars-other-items.md) it takes the loss of the notice too.

**Test.** `TestARelayTakesNoItemThatALossHasRuledOutAndCallsNoneLost`, in `internal/node`.

**Cost.** None.

**Attacked.** Only by reading, and by running its test again. Nothing was found.
