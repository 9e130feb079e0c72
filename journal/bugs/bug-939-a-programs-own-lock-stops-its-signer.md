# Bug 939: a program's own lock on its key file stopped its signer (closed)

**Found by** a review of the fix of [bug 742](bug-742-separate-signers-make-one-item.md).

**How it showed.** While a program held `flock` on its key file, the commands and Python's `CommandProver` waited for 10 s and signed nothing.

**Cause.** Signers took turns by `flock` too, and could not tell a rival from their caller.

**Fix.** The locks of [bug 938](bug-938-bundles-expire-in-their-turns.md) are independent of `flock`, and a signer gives way only to a shared lock of one byte.

**Cost.** Signers may take no turns while another program has `lockf` on the whole file.

**Test.** `TestOnlyASignersLockOnTheKeyFileHoldsUpACommand` and `test_a_programs_own_lock_on_its_key_file_holds_nothing_up` failed before.
