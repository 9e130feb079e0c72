# Bug 2272: a builder that wakes from a suspend seals expired items (open)

**Found by** an independent test, on real processes, with a library that shifts one process's clocks.

**How it shows.** One of four builders stood still for 20 s with its clocks. Asked as it woke, it sealed a batch that was dated 20 s before, with an item that had expired 15 s before. With a right wall clock it did the same 1.5 s after waking, if it had not heard its peers.

**Cause.** `mayNotDate` goes by readiness, which is measured on the steady clock. `JustWoken` holds seals for 3 ticks, but a silent peer counts for 6.

**Left to try.** Date a seal only after peers have echoed a Beat that was sent after the request.

**Test.** `TestABuilderThatWakesFromASuspendSealsNoExpiredItem`, for the case with a right wall clock.
