# Bug 859: `prove --stdin` did not answer a first line of under three bytes (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** A caller that waited for each answer hung after a blank first line.

**Cause.** The decoder waited for three bytes, to look for a byte order mark.

**Fix.** A shorter line that has ended is passed on.

**Cost.** None.

**Test.** `TestAShortFirstLineComesAtOnce`.
