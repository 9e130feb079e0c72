# Bug 2373: a key's restored note begins a folder of records again (open)

**Found by** an independent test of the fixes for payments and kept batches, on real processes.

**How it shows.** A new key's folder was copied, an invoice paid, the records lost, and the copy put back. The invoice was paid again. It is the rest of bug 2332.

**Cause.** The key keeps its inode, and a freshly written note passes `isOriginal`.

**Left to try.** Write the note's own date of birth into it, as the word for a launch has.

**Test.** `TestANoteThatIsPutBackBeginsNoSecondFolder` is expected to fail.
