# Bug 65: every amendment stays in memory (open)

**How it shows.** Every node keeps every amendment's certificate in memory, at 90 KB each with 40 builders, and one hostile member can add 96 a day until the builders remove it. `TestAmendmentsThatAreOnTheDiskLeaveMemory` shows it.

**Cause.** The roster holds each amendment's certificate, though the disk has it too.

**Fix.** None has been tried in this round, so there is no cost to record. **Left to try:** read certificates from the disk when they are asked for.
