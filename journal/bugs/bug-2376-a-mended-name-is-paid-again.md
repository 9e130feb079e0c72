# Bug 2376: a mended name is paid again (open)

**Found by** an independent test of the fixes for payments and kept batches, on real processes.

**How it shows.** f4aad09f paid a name with a tab inside it. Without the tab, as the changelog advised, it was paid again. It is the rest of bug 2331.

**Cause.** `mended` turns such a character into a space, so it finds the old record only under that spelling.

**Left to try.** Find an odd name under both mendings.

**Test.** `TestANameIsFoundOnceATabInsideItIsTakenOut` is expected to fail.
