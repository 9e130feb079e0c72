# Bug 938: bundles expired while their lines took turns (closed)

**Found by** [an independent test](../reviews/review-of-first-clocks-turns-and-restores.md), on real processes.

**How it showed.** Of 50 runs of `submit --bundle` with one key file, 1,000 lines each and distinct nonces, 49 failed. So did 8 of 8 with lives of 10 s.

**Cause.** The fix of [bug 742](bug-742-separate-signers-make-one-item.md) gave every line of a key file a millisecond of its own, so a bundle's first line aged for the lines of all bundles.

**Fix.** Only equal payments take turns. A signer locks the one byte of the key file that the payment's checksum names, and a command signs while its millisecond passes. Python dates 100 payments in a turn.

**Cost.** The locks are Linux's open file description locks, so on macOS and FreeBSD only a command's first item takes a turn, by `flock` as before. That was compiled, and not run. Lines that bring another sender's `seed` take none. Equal payments still take over a millisecond each, so tens of thousands at once can outlast their lives, and are then rejected.

**Test.** `TestCommandsThatReadLinesTakeTurnsOnlyForEqualPayments` failed before. It replaces a test that wanted different expiries for different nonces.
On real processes, in one run each, none of the 50 fails and none of the 8. Five commands and five Python programs of 20 threads gave 3,000 equal payments 3,000 expiries, in 4.2 s.
