# Bug 154: a removed relay said `lost` of items that were included

**Found by** the developer who mended [bug 126](bug-126-a-removal-dated-in-the-past.md), whose fix caused it.

**How it showed.** A removed relay said `lost` of items that its keepers had had included, and `covered` of older ones that were final.

**Cause.** It hears no more of the chain, and went on telling its stories as they stood.

**Fix.** Once its key's term is over, it answers `503 removed` for every story that has not ended, and ends that story's stream. The answer says to send the same bytes elsewhere. The Go wallet does that after any 2 s with no story.
`undecided` would have been true too, but wallets wait on that, and an item that no keeper carries would have expired.

**Test.** `TestARemovedRelayTellsNoStoryThatItCannotEnd` failed before.

**Cost.** One more code in the API. The Go wallet sends again 2 s later than it did. `items_lost` still counts the items that the relay can't hand on itself.

**Attacked** by a tester who did not write it. On real processes a removed relay answers a lookup with `503 removed`, but a resend with `200 covered`, of items that are final. So the Go wallet never leaves it, and gives up on included payments (bug 169).
