# Bug 741: a checker that ended its goroutine let its item in (closed)

**Found** by an independent test of the clients, on real processes. A checker in Go called `runtime.Goexit`.

**Cause.** A call that never returned left no error behind, which stood for consent.

**Fix.** The call has failed until it returns.

**Tests.** The case `an exit`, in internal/world/app/app_test.go, failed without the fix.

**Cost.** None.
