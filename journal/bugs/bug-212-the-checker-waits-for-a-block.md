# Bug 212: after a long outage the rollup waited for an item, and its checker for a block

**Found by** a tester of the clients.

**How it showed.** All nodes of the example rollup were down for over 130 s, and the sequencer came back wiped or rebooted. For 11 minutes no block was made, and every payment got 503: 3 runs of 3.

**Cause.** After such an outage the chain waits for an item to bear out the time ([bug 13](bug-13-all-clocks-ahead.md)). The example's checker failed every item while the last batch was over 15 s old, as the guide advised.

**Fix.** A ledger that is behind passes what it can, and fails only where it would decline. The guide says so.

**Test.** `TestAnOldLedgerPassesWhatItCanAndDeclinesNothing` fails without it. In the first case a payment was now final 6 s after the return.

**Cost.** A relay that is behind may take a payment whose money has been spent since. Execution then passes over it, as it always had to.

**Attacked** by a tester who did not write it. All nodes were down for 135 s, in three runs, with the sequencer wiped or its note of the boot deleted. The bank's payment was final 6 s after the return, and an ordinary account's, in two runs, after 12 s.
