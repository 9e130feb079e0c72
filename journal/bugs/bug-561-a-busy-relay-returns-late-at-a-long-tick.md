# Bug 561: with a tick of 3 s, a busy relay takes 12 s to return

**Found by** [the review of allowances and order](../reviews/review-of-allowances-and-order.md), which suspected the warm-up of credit. That was not the first cause: e9d4227 has no warm-up, and takes just as long.

**How it shows.** In the simulator, once each:

| tick | the relay's items a second | ready after |
| --- | --- | --- |
| 3 s | 1,500 | 14.76 s |
| 3 s | 100 or 500 | 11.76 s |
| 3 s | 20 or 50 | under 10 s |
| 1.5 or 2 s | 500 or 1,500 | under 10 s |

**Cause,** by reading. A starting relay names no segment for two ticks, and is ready only once its log's items are in segments. So a log that needs one more closing takes it to a fourth tick.

**Test.** `scenarios/regressions/a-busy-relay-returns-late-at-a-long-tick.toml`.

**Mended up to 500 items a second.** A trace showed 1,853 items in the log, which one core needs three closings for. A checkpoint came every six ticks, which is 18 s at this tick.
Now a long log gets one every 3 s at any tick. With 100 or 500 items a second the relay is ready after 8.76 s, on four seeds and two.

**Cost.** With a tick of 3 s, a busy relay proves and writes its checkpoint six times as often. That is still at most a twentieth of its prover's time. Nothing changes at 500 ms.

**At 1,500 items a second** it still took 11.76 s. The log was out by 8.75 s, and the relay waited for its warm-up, which ended at the first tick after its 7 s.
Now it ends within half a second of them at the latest, at any tick. Nothing changes at 500 ms. `scenarios/regressions/a-gateway-returns-late-at-a-long-tick.toml` failed before, and passes.

**Cost.** A gateway may report ready with a tick's less credit. In that run, simulated, 62,942 items were accepted where 59,206 had been.
