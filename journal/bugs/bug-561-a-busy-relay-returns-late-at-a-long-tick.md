# Bug 561: with a tick of 3 s, a busy relay takes 12 s to return (open)

**Found by** [the review of allowances and order](../reviews/review-of-allowances-and-order.md), which suspected the warm-up of credit. That was a wrong guess: e9d4227 has no warm-up, and takes just as long.

**How it shows.** In the simulator, once each:

| tick | the relay's items a second | ready after |
| --- | --- | --- |
| 3 s | 1,500 | 14.76 s |
| 3 s | 100 or 500 | 11.76 s |
| 3 s | 20 or 50 | under 10 s |
| 1.5 or 2 s | 500 or 1,500 | under 10 s |

**Cause,** by reading. A starting relay names no segment for two ticks, and is ready only once its log's items are in segments. So a log that needs one more closing takes it to a fourth tick.

**Test.** `scenarios/open/a-busy-relay-returns-late-at-a-long-tick.toml`.

**Left to try.** Reporting ready once the rest of the log fits the next segment.
