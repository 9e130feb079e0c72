# Bug 950: a relay whose disk is full withholds the stories that end meanwhile (open)

**Found by** `soak-shards.toml` in the simulator, once the mark of [bug 843](bug-843-thousands-of-old-stories.md) no longer covered it. It costs only time.

**How it shows.** A relay's disk was full for 15 s. Two questions about its items got only 503 for 10 s, though it could reach the builders.

**Cause.** A story is final only once its ending is on the disk, so that no restart can take it back. An included item must not be called pending, so 503 is what is left. Its message points to `/v1/fates`.

**Why it stays.** No fix was built. The relay could tell the ending unsaved, since its next life would search again. But if builders had lost or pruned the batch by then, a relay that had kept its disk would take a final answer back.

**Test.** The last assertion of `TestARelayThatCannotSaveAnEndingDoesNotCallTheItemPending` is expected to fail.
