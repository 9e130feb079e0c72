# Bug 761: the changelog's way back from an upgrade undid final batches (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A network was upgraded from e9d4227, ran for 20 s, and went back to the copies that the changelog had told it to make. All 91 items of the new release's final batches then had the final fate `never`.

**Cause.** The steps offered a way back with no end. Every disk went back at once, and the older release can't tell that. No code of this release runs then, so none can refuse.

**Fix.** The steps now start the relays first, while no batch can be made. Only their folders are copied, and the copies are deleted before any builder starts. The guide says the same.

**Test.** None can fail without the fix, since the false answer is an older release's. The new steps were played once on real processes, from e9d4227: up to the relays' start, back, and then to the end. No batch changed.

**Cost.** A network can't go back once its builders have started. It never safely could.
