# Bug 627: `prove --stdin` exited with 0 when it was stopped (closed)

**Found** by an independent test of the clients, on real processes. After SIGTERM it had done under 1,000 of 100,000 lines.

**Cause.** It returned no error once its context had ended.

**Fix.** It fails, and says that the input had not ended.

**Tests.** `TestProveFailsIfItIsStoppedBeforeItsInputEnds` failed without the fix.

**Cost.** A program that wants a status of 0 must close the input, and send no signal.
