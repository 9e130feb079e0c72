# Bug 740: a node that trickled its answer held a Python call for ever (closed)

**Found** by a reading of the design. A test with a slow server confirmed it.

**Cause.** HTTPX bounds each read, and not the call.

**Fix.** A call fails once it is its timeout behind 10 KB a second. HTTPX can't interrupt a read of headers, so the call has a thread of its own, which the caller leaves behind. The wait for one of the pool's connections doesn't count.

**Tests.** `test_an_answer_that_trickles_is_given_up` failed without the fix, for headers and for a body.

**Cost.** A thread for each call. On a line under 10 KB/s a large call needs a longer `timeout`.
