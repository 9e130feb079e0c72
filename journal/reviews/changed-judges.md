# Judges and tiers that changed after dc2b026

A test is replaced only by one as strict. A reviewer who wrote none of the code compared the audit, the outside check, the scenarios, the planted bugs and `.ci/run` with dc2b026.
**The review is a model's.** "Read" means that the change was only read, and "ran" that it was also played. Go's unit tests had another reviewer.
The reviewer wrote the mends that are named below, and nobody else has checked those.

## The audit

| change | verdict | how |
| --- | --- | --- |
| Half of the sends ask for `logged`, drawn from a stream of their own | As [the two acknowledgements](../two-acknowledgements.md) rule. No other draw moves. | read |
| `logged` has a p99 of one tick; the expected misses of bug 102, and the excuses for long ticks and for want of keepers, are gone | Stricter. | read |
| The default answer had a p99 of 2 ticks, or 3 with faults. `replicated` has only 2 s or 4 ticks for each request | **Looser, as ruled.** The third target's 2.5 ticks is reported and not yet judged. | read |
| With faults, `unconfirmed` is no refusal, and counts towards the 90% and `min_accepted`. It may be 1%, and 0.1% outside repair | **Looser, as ruled.** The shares are of the requests for `replicated` alone, which is the stricter reading. | read |
| A `logged` item may go with its relay's disk; a `replicated` one may not | **Looser, as ruled,** for the first. New for the second, as are "replicated too soon" and "not told as replicated". | read |
| "Replicated too soon" accepts a batch that is decided and not yet witnessed, in the audit and the outside check | New, but laxer than the relay, which now waits for the witnesses. Not mended. | read |
| Too few builders | **Looser, as ruled.** One reading goes beyond the words: a builder with a full disk is not up. Accepted, since it can sync nothing, and [the concessions](../../docs/concessions.md) say so. | read |
| `--known-bug 240` and `241` went to every scenario and search | **Looser with no warrant, and mended in part.** The report still failed, but any scenario could have begun to leave any share unconfirmed in repair, with every step green. Simulated files now get the flags only if `.ci/known-bugs` names them, and each bug has a Go test that notices a mend. Searches, `experiments/hostile/run` and runs on processes keep the flags. No excuse has a cap: `4-halt-then-restart` passes with 64% unconfirmed. | ran |
| A story with `included`, or a height, must be final | Stricter. | read |
| Machines as they come | **Looser, as ruled.** The probe, the fifth, the tenth, the third and the 10 s are the ruling's. It is also applied to runs that are not full size. On one machine that gives only `void`, which exits with 1, since every builder is then short. | read |
| `steal` and `slow-disk` count as shortages; `max_extra_work`; clients' later tries | New faults and options, with terms of their own. No scenario of dc2b026 uses them. | read |
| On one machine, the lab, `forks` and the outside check start their clocks after the launch | **A change of timing,** which follows from the ruling that a launch waits for every node. These runs no longer have faults during a launch. | read |
| The operator in `forks` also gives up on builders that a status names | Follows the same ruling. The verdicts are the same. | read |

## The outside check

| change | verdict | how |
| --- | --- | --- |
| 200 became "succeeded", "replicated" or "taken"; new checks of `replicated`, with forgeries | As ruled. "No success without a sync" now covers `unconfirmed` too: stricter. | read |
| `IN_ANY` excuses the 1%, and "not told as replicated, after a fault", in every scenario and with no cap | **Looser with no warrant** but the open bugs 240 and 241. Not mended. At dc2b026 five scripts excused `unconfirmed`. The 0.1% outside repair is never excused. | read |
| A replaced batch's `decided` event is no miss if a `gap` follows | **Looser, as ruled.** A stream that has neither a `gap` nor a later batch passes too. | read |
| The marks of bug 94 on promise 26, and all of bug 102's, are gone; an inclusion that is not final is a miss; a relay's disk has 12 MB less | Stricter. | read |
| Three scripts strike at a relay's status, where they struck at a story that was not final | The same moment, by polling. No such story exists now. | read |
| `most-builders-forget` adds its caps for `included` to those for `undecided` | As strict: 315 and 4 in all, as before. | read |
| `one-witness-wiped` is marked as a halt (bug 100) | **Looser,** and the price of the ruling that a node that may have forgotten waits for every other. The chain stood for 36.5 s. | ran |
| Its caps on late and unended stories went from 100 and 0 to none | **Looser with no warrant, and mended in part.** One run had 216 and 96, about as many as the items that expire in the halt. The caps are now 400 and 200, which rest on that run alone. | ran |
| `removed-while-cut-off` and `removed-with-two-peers` offer `logged` items | As strict: they must still be included. | read |
| `removed-with-its-peers` and `removed-beside-two-builders` demand the inclusion of what was replicated before the cut, and no 200 in it | **An easier case, as ruled:** no 200 can be had in that cut. Most of those items are in a batch before the removal. | read |
| A replicated item that goes with its relay's disk and every builder's, all at once, is counted and is no miss | **Looser, as the fault model rules.** In `only-tags-are-left` that is 7 items; dc2b026 kept them at other relays. | ran the judge on a saved record |
| `conformance/spec` reads the new messages | As strict. | read |

## Scenarios

| change | verdict | how |
| --- | --- | --- |
| Seeds, loads and limits of the files of dc2b026 | None changed. Every copy of a fixed scenario is identical to its original. | ran |
| `seed-3049862` and `seed-9010151` moved to `scenarios/open` | **Two passes became expected failures,** of bugs [84](../bugs/bug-84-over-the-rating.md) and [85](../bugs/bug-85-under-the-rating.md). The audit is right in both. At dc2b026 they fail on 9 and 10 of seeds 1 to 12, and now on 10 and 10. | ran |
| Four files of bugs 81 and 82 lost their marks | Stricter. | ran |
| The mark of `builders-fall-behind-under-attack` (bug 73) gains "a builder was not ready, with no excuse" | **Looser with no warrant** but the open bug. The scenario did not show this at dc2b026. Not mended. | ran |
| `restored-builders` lost its mark, and `.ci/run restored` demands exactly that one violation | As strict. | read |

## The tiers

| change | verdict | how |
| --- | --- | --- |
| Every step of dc2b026 is in `.ci/run long` | With the same files, seeds, counts and flags, but for `--known-bug`. `restart-in-flood` and both smoke runs now share the machine, which is no easier. The timeout of the slow hostile tests rose from 10 to 30 minutes, since they run at a low priority. | read |
| Go's tests | Each test in the tree is in a tier: 18 only with the tag `realtime`, and two new ones only without it. Those that are gone were tests of mechanisms that were deleted, or were renamed or replaced. | ran `go test -list` |
| A step in the background whose output had no last newline, or whose shell was killed, left no row, and the run passed | **A failure could pass, and that is mended:** such a step has failed. | ran |
| A starved or void run has no verdict | As ruled. The run then exits with 2. | read |
| `--safety` in the audit | It keeps promises 1 and 2, inclusion and soundness, less the verdicts that have a clock in them. It fails a run that accepted under a tenth, or verified, included or asked nothing. "Replicated too soon" and "a replicated item was gone" are among those left out, so on processes only the long tier judges them. The gate's simulator does. | read |
| `--safety` in the outside check | It fails an idle run too. It tries no forgery, so only the long tier would notice a check that had gone blind. It leaves out `coverage_verifies`, `batch_lists_are_whole` and `amended_as_asked` whole, though a part of each needs no deadline. The long tier has them. | read |
| Planted bugs | The same bugs. A timeout is no longer a catch: stricter. Four are tried on fewer packages, which can only let them survive, and a survivor fails the step. | read |
| The gate runs the race detector on fewer packages, and has no `forks` | The long tier has both, as before. | read |

After the mends, all 166 simulated files that the gate plays passed, or failed as marked. The reviewer played neither tier whole.
