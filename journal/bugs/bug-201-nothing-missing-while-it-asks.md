# Bug 201: a wiped builder reported nothing missing while it asked what is owed

**Found by** a tester who attacked the fix of [bug 172](bug-172-a-new-builder-skips-late-batches.md).

**How it showed.** A wiped builder said plain `ready`, and a moment later that it lacked 47 batches. `roster submit` could have let their holder leave in between.

**Cause.** Until the others had answered, which takes up to 3 s, it counted only what its setting and the dates need.

**Fix.** Until enough have answered, the next older batch counts as missing too.

**Test.** `TestAWipedBuilderLacksSomethingUntilItHasHeardWhatIsOwed`, in `internal/world/engine/validator`, fails without it. The fix was not run on real processes.

**Cost.** The count may be one too high for that time.

**Attacked** by a tester who did not write it. On real processes a builder was wiped six times, on a short history, with its status read about every 10 ms. In the four that were looked at, it said that it was not voting until it had the first batch; its count of missing batches was 0 meanwhile. On a pruned history, a lately wiped builder that was restarted with another lately wiped and a third down counted one batch as missing until that was back.
