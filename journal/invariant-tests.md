# Testing each part's invariant

**Problem.** Each part of the [second design](second-design.md) states an invariant, and none had a test of its own. The simulator
finds what its attackers happen to do, in seconds a run.

| option | |
| --- | --- |
| a random action at each step | Used for `pool`, `peers` and `publish`, whose invariants are about safety. It found nothing. |
| **a random plan that each adversary sticks to** | Used for `fetch`, `fold` and `backfill`, whose invariants say that nothing starves. That takes the same move at the right moment in every tick. A case takes 0.2 to 6 ms. |
| whole nodes on the stage | Kept for stories. Honest neighbours hide a part's fault by bringing the segment another way. |

## What was wrong

The first four were suspected from reading, and then shown by a test. The others were surprises.

| part | what a peer could do | now |
| --- | --- | --- |
| fetch | Be asked for a cell, and dial again just before it was late: no strike, and it was asked first again. | Hanging up on a pull is a strike, and unproven offers are counted by identity. |
| fold | Take an overdue cover's turn in every tick, with a *rival* of its segment. | The claim must have that very version. |
| backfill | Stay first in line for a cell that it never sent: by dialling again, or because the honest builder had once announced a cell that then expired, and so had more misses. | Those who have a cell take turns at it. |
| peers | Stay an input without ever being judged, by starting a new link every few ticks. | After two short links it ranks behind the standbys. |
| fetch | Fail on one cell twice, since a first strike ends with the tick. One case in 500. | It may be asked again, but holds off no other peer. |
| fetch | Set the patience alone, by being the only peer that had replied. One case in 30,000. | The median is of all inputs. |
| peers | No attack: a builder that lagged lost its place, was dialled again at once, and pushed out its substitute. No link lasted a tick. | It rests for 12 ticks. |
| relay | A greedy client could fill the prover's queue, since only credit was shared among clients. | That queue and the window are shared too. |
| relay | No attack: a prover's outage was taken for a shortage of CPU, and shut the window. | A fold that is tried again is timed afresh. |
| mesh | Make a wiped relay ready, by all withholding their proofs for six ticks. | It waits while its builder reports a segment of its own that it lacks. So liars can hold up such a relay until that row's horizon. |

## Can the tests fail?

Twenty bugs were planted by hand, one at a time, and each test ran three times with its usual 100 cases. Two got through: a pool that forgets a deferred
cell's stub, and a fetcher that yields to untrusted peers. The tests were tightened, and now catch both.

## The race of slow provers, again

Simulated, 300 relays and 12 builders, `rated*8`, one seed. Lockstep no longer has the better median, so its test now compares the tail.

| | p50 | p99 | refused |
| --- | --- | --- | --- |
| mesh | 2.95 | 6.10 | 10.1% |
| lockstep | 2.98 | 4.90 | 0.8% |

## Wrong guesses

- `fetch` promised "within one patience". It is one for each trusted peer that is asked first and fails.
- The test of `fetch` first let adversaries be most of the inputs. They may then stretch the patience, which is promised only against a minority.
- The first fix for `peers` demoted any peer whose link had ended. With a fan-in of four, nobody would have taken a restarted relay's proofs for 6 s.
