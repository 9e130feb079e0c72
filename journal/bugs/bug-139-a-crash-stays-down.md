# Bug 139: the systemd unit would not restart a node that crashed

**Found by** a tester of the operator's tools.

**How it showed.** A node that was sent SIGSEGV, or ran out of memory, ended with status 2. The unit doesn't restart on that, since it stands for a wrong setting. systemd itself was not run.

**Cause.** 2 is also the Go runtime's status for a crash.

**Fix.** The unit sets `GOTRACEBACK=crash`, so a crash ends by a signal. It allows no core file.

**Test.** `TestTheUnitRestartsANodeThatCrashes`, in `test`, crashes a relay in the unit's environment, and fails without it.

**Cost.** A crash's log has the runtime's own goroutines too.

**Attacked** by a tester who did not write it, on real processes. In the unit's environment, SIGSEGV, SIGABRT, SIGQUIT and a memory limit each end a node by a signal. Without it each gives status 2, as a wrong setting does in both. systemd itself was not run.
