# Bug 184: a restarted node of the example rollup told an older balance

**Found by** a tester of the clients.

**How it showed.** A relay said that an account had 100, was restarted, and for up to 52 ms said that it had 0.

**Cause.** A ledger spoke as soon as its last batch was under 15 s old, so also near the end of its replay.

**Fix.** It asks for the latest height as it starts, and is behind until it has reached that. That costs one call.

**Test.** `TestARestartedLedgerGivesNoBalanceFromTheMiddleOfItsReplay`, in `examples/rollup`, fails without it.

**Attacked** by a tester who did not write it. On real processes a relay of the rollup was restarted seven times, alone, with its builder or with all nodes. It never told an older balance, and answered again within 0.7 s alone, and within 3.1 s otherwise.
