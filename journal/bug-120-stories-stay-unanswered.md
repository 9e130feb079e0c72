# Bug 120: after most disks were lost, wiped relays never told some stories (open)

**Found by** the outside check.

**How it showed.** In one run of `conformance/run most-disks-lost` at 4400c9d7, every builder and four relays of six were wiped. Five final batches were lost, which is [bug 26](bug-26-a-final-batch-is-gone.md). A minute after their expiry, 96 stories at wiped relays were still 503.
Neither showed in that script at 78d4fcf.

**Cause.** Untraced. Groups of relays have since come to overlap in small networks, which may be why the batches could not be rebuilt.

**Test.** That script is marked, by chance. There is no certain test yet.

**Left to try.** Everything: no fix has been tried.
