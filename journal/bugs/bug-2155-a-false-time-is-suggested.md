# Bug 2155: the time that was suggested for `--unsent-until` could be false (closed)

**Found by** an independent test of the clients, by reading.

**How it showed.** After `unvouched`, the command suggested the present time, though that run may have sent other orders of the file. With that word and no records, those would be paid again.

**Cause.** The word is about a whole file, and the advice looked at one order.

**Fix.** A time is suggested only if every order of the file is `unvouched`, and it is the time at which the run began. Otherwise the command says to give no word for that file.

**Cost.** None.

**Tests.** `TestAnOrderThatMayBePaidDecidesTheExitStatus`, which used to demand the false advice.
