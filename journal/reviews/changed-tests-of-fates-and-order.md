# Are the tests as strict as they were before fates and order?

**Problem.** The exit queue, fates, order and the gateways' work changed many tests. A test may be replaced only by one as strict.
So a reviewer who wrote none of the code compared the tests, judges, scenarios, attackers, marks and `.ci` of c3c2d2f with those of 99d8466. The review is a model's, and no person has repeated it.

**Method.** The diffs were read, and the sets of test names and marks were compared. Nothing was run, so this does not say that any test passes.
A star marks what the change's author had not pointed out.

## Looser

| what | the change | no longer checked |
| --- | --- | --- |
| `open/the-oldest-of-a-late-backlog` | Bug 15's mark became 406's, with three more violations. The cap of 7% unconfirmed is gone, and 61% are. | Any bound on `replicated` after this cut. A fault test failed and its mark was widened, as the price of mending a loss. |
| `open/seed-5300571-late-after-a-cut` | One more violation is expected, after it failed. | That stories say `replicated` in time. The sample probably moved, and not the system, but the mark excuses any number for the sake of one. |
| Handovers: `membership`, `soak-shards`, seven outside scenarios, the guide, and the tests of handover and takeover | They have `no_exit_queue`, so `replicated` takes a quorum. | A handover under the default genesis. The gate has one builder that leaves with no load or fault, and the roster's and relay's rules. Two outside scripts have faults, but are in neither tier. Nothing takes the only builder, or all of them, through the queue. |
| \*The shared networks of `node`'s and `comet`'s tests | All have `no_exit_queue`, also where no key changes. Staged chains with no date need a quorum too. | Little with one builder. With four, the older tests of orphans now wait for three vouchers, where the worst case is two. |
| `floods` | Its nodes allow 64 streams. The default rose to 1,024. | That a flood of streams harms nobody at the default, where they can hold half of the connections. |
| `segments_keep_their_seats` | It skips an item that was sent to a relay which had been removed. | Where such an item is. Resubmission needs that, and `removed_keys_are_refused` is strict again. No forgery tests the exception's edge. |
| The attack `invented` | 6% of its drawn messages are not beats, where 46% were. It was changed because the test of its signs failed. | That dense attack on all peers at once, in every scenario and seed that has it. The new one lives longer, so both are worth having. |
| The lab's questions | One refused connection ends a round's questions to that relay. | \*The other stories of a relay that is just starting, in any run on processes. |
| The tap | A raise is not among an amendment's seats. | A raise that nobody asked for, except in an overload. |
| `TestEveryLimitIsEnforced` | Its network can't be raised. | Nothing by accident: a default network decodes larger segments now, and a new test pins that limit. |
| Bug 82 | Its last scenario passes by chance, and is a regression. | That the bug exists. |
| \*Every fixture and scenario | They are `ordered`. | Faults in a network with no links, which every upgraded one is. |

## New checks that say more than they check

| what | the gap |
| --- | --- |
| The audit of order | Its exception was added after three scenarios failed. \*It is wider than [the promise's](../../docs/guarantees.md#order): it also excuses overtaking an item that had been told as `replicated`, and counts the earlier item's own expiry. \*With blocks of 10 s its margin is 23 to 25 s, and the full-size loads live from 25 s, so at a busy relay it can hardly fail. [A run with no fault](../results/simulated-large-2.json) has 1,892 overtakes as a warning. No test has the exception. |
| Row 66 | \*The 2 s are judged only before a run's first fault. After it, a node may say 503 for ever. An expired item may stay `pending` for ever. |
| Rows 65, 70 and 71 | They check what they say. No subscriber stalls, and the timetables fetch no evidence. The scripts let a node repeat its `never` of a wrong expiry, which the timetables don't. |
| Row 72 | \*It compares only included items, and nearly half of the accepted may be missing. |
| Rows 73, 74, 76 and 77 | They check what they say, at one relay. \*That relay is listed as hostile, so the shared judges skip it. `customers-of-one-proxy` stopped declaring its overload after a run with no verdict, so nothing there bounds what is accepted. |
| Row 75 | \*It lacks the promise's exception, so it can fail a right run. The gate's `--safety` leaves it out. |
| Row 80 | No window spans the raise or the 5 s after it. The lab's `raise` has those. |
| Rows 65 to 80 | The code's authors wrote them. Only 65, 70 and 75 have a second judge. Neither tier plays 72 to 74, 76, 77 or 80. |
| The mark of `exit-queue-in-churn` | It was added after the script failed. A later run passed its cap, which was rightly left. |

**Open bugs.** 82 and 420 have no expected failure. 19 and 361 have only marks that may or may not show, as before. All the others have one.
That of 405 shows segments that expire through 12 honest blocks, which is a loss, and not only a delay. The refusals of the full `large` have no number.

## What [the last review](changed-tests-of-the-seam.md) called looser

| what | now |
| --- | --- |
| Promise 46, its check, the vote on a removed key's segment, and the declined item | Put back. |
| The excuses of `seed-3020051-all-builders-shed` and `an-overload-outruns-a-long-tick` | Deleted. Most of the second's gain is the simulator's, whose builders now answer searches as real ones do. That is fair. |
| The two tests of endless bequests | Back, with a smaller flood. The 125% is of blocks, and no longer of what a builder covers. |
| The excuse of `relays-forget`; the cap of 60%; the sign "out of place"; the dead half of `...CarriedOrCalledLost`; "once" in `...IsCarriedOnce...` | Not put back. |

## Stricter, or as strict

| what | verdict |
| --- | --- |
| The witness's and former builders' tests demand a quorum. A removed key gets nothing after its term. Pages keep their limit. The index's tests damage any file. | Stricter. The test of a clock that is set back went with the code that read it. |
| `refused-as-half-the-relays-return`, `an-overload-of-bundles` and seed 3 of `late-beside-censoring-builders` must pass. | Stricter, by chance. Bugs 86, 360 and 80 still have expected failures, the last two with new seeds. |
| Go's tests of the Python wallet are the Python client's, in the gate. | As strict, with more answers. They use mocks, and `recipes` has real nodes. One went with `await_covered`. |
| The twin of `forks` dates its own start. | Stricter: it votes again. Its seeds and judges are the same. |
| The lab's clients and the fixtures don't sign, and keyrings are remembered. | As strict: tests hold the proofs' bytes equal. |
| One machine opens a large batch, after the load. | As strict: digests must agree, and a batch that nobody opened fails the run. It has no test of its own. |
| The audit goes by each side's rating, and takes `fee_too_low` for `over_rating`. Its made-up chains keep order. | As strict. |
| The tests of HTTP/2, of a builder's loans and of `Locate`, three planted bugs, the outside check's formats and its power cuts follow the code. Bug 305's mark is 405's. | As strict. Two benchmarks of the index became an experiment. |
| `.ci/run` gains `python_client`, `recipes`, `fees` and `raise`, and loses no step. | Stricter. |

\*`test/soak/draw_shards.py` does not print the `no_exit_queue` that its scenario now has.

**Since this review,** and checked by nobody else: the order audit excuses no overtaking of a `replicated` item. The marks of bug 406 and of seed 5300571 have counts, at what they show today.
`exit-queue.toml` and `unordered.toml` are simulated in the gate. A refused connection ends the lab's questions only in a run with no faults. The scripts of rows 72 to 80 are in the long tier.
