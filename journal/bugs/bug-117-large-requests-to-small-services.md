# Bug 117: every service between builders took requests of 4 MiB

**Found by** someone who wrote none of the code, and tried to crash or fill a node.

**How it showed.** By reading, to someone who wrote none of the code. Seven services take only a height or two numbers, and a caller can have each hold all but the last byte of a request for as long as it drips.
By the sums, 13 hostile builders could so take 380 MB of an honest one's 2 GB. That was not run.

**Cause.** One limit served all, and the corrections added five of those services.

**Fix.** A service takes 64 KiB, unless it asks for more.

**Test.** `TestAServiceForSmallRequestsHoldsNoLargeOne`, in `internal/world/engine/backbone`, fails without it.

**Cost.** None.
