# Bug 975: a usage error quoted a password (closed)

**Found by** an independent test of the commands.

**How it showed.** `tidewater submit http://me:secret@relay`, with no `--relay`, printed the whole address as an unexpected argument.

**Cause.** Only the flags that take addresses hid their passwords.

**Fix.** Every command takes its arguments' credentials out of its last error.

**Cost.** None.

**Test.** `TestAUsageErrorQuotesNoPassword` failed before.
