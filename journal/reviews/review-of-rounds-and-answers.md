# An independent test of the fixes to rounds, stories, fates and admission

The tester wrote none of those fixes. Runs were on real processes, with the `free` prover and on three busy cores, unless a line says otherwise.

## Found

| bug | what | state |
| --- | --- | --- |
| [768](../bugs/bug-768-a-wrong-expiry-still-hid-an-item.md) | Bug 616's first case still gave a false `never`. | closed; two more runs had no false fate |
| [765](../bugs/bug-765-a-leap-past-a-needed-round.md) | Bug 630's leap could halt the chain with one builder of four down. In virtual time only. | closed |
| [766](../bugs/bug-766-a-leap-on-the-wrong-word.md) | Builders with no vote could choose that leap's round. Likewise. | closed |
| [767](../bugs/bug-767-a-grown-timeout-runs-out.md) | After a long halt, the next block can still be late. | open |

Nobody else has tested these fixes.

## Held

- **Rounds.** There were 18 halts, with four or seven builders: pauses, cuts, repeated returns, and crashes after a leap. Each ended within 26 s of its cause. Votes were recorded with four builders, and none signed twice.
- **Checkpoints.** Relays were killed ten times around a dead or hung prover. All 1,368 items were included, and no story was wrong.
- **The first scripts** of bugs 621, 622, 626, 632, 633, 636, 644, 754 and 762 pass.
- **Admission,** with blocks 8 s apart. All 154 expiries that were out of range got 422. Of 52 short-lived items that were accepted, one expired, after a builder was killed. So did one of 79 with a full life.
- **Small fixes.** None of 20 odd settings files crashed a node or had its token quoted. `roll.sh` takes a real builder's word, with or without a slash.

The fixes of bugs 753, 757 and 790, and bug 87's wrong clocks, were only read.

## `only-tags-are-left` with seed 189593

No recent change causes its `unconfirmed` answers. Side by side, 594437d had 80, 90, 84 and 75, and the new code had 70, 72, 94 and 94. These count the starved ones too.
Those that were printed fall in the seconds when the chain stands after the wipe, as in [bug 240](../bugs/bug-240-many-requests-end-unconfirmed.md). 594437d went over the cap in two runs.
One run of the new code failed with `undecided for over 40 ticks`, at the wiped relay, for an item of a lost batch. 594437d tells such items as `undecided` too. So this script can fail by chance.

## Changed tests

| test or mark | verdict |
| --- | --- |
| `TestAnItemMustLiveThroughItsDeliveryAndALongBlockInterval` | As strict. The item is still turned down, and a new test has the 422. |
| `TestTheStreamHasAGapForEachBatchThatItDoesNotAnnounce` | Stricter. |
| `docs/known_issues_test.go` | Stricter, since an exemption is gone. |
| Bug 41's mark | Stricter. Its cap is 1,200, and 1,071 are seen. |
| Bug 92's mark | Stricter. But nothing caps its 149 expired items, which the audit counts as one violation. |
| `TestTimeoutsBeginAnewWhenABuilderReturns`, which is new | It failed by chance in one run of 20. By its times, a builder had checked a block just before its prover stopped, so the halt ended. The prover now stops a round sooner, and the bound is the same. |

The pages of bugs [90](../bugs/bug-90-a-vote-that-nobody-kept.md), [92](../bugs/bug-92-seats-picked-for-one-height.md) and [791](../bugs/bug-791-a-proxy-that-retries.md) have verdicts on their arguments. Only bug 90's shows that no fix is possible, and only for old disks that don't show.
