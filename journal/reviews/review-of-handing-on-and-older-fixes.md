# An independent test of handing on, traced files, fates, and older fixes

Of 7ce7a73, on real processes. A case with a wrong clock needs the outside check's build with a settable clock, so it is a lead, and not a find.

## What broke

| fix | case | result | control |
| --- | --- | --- | --- |
| 865, a lead | Every folder is restored. Two builders of four first start 10 or 60 minutes slow, with no checkpoint. They start again with right clocks and a checkpoint from before the backup. | It passes for the operator's word, since `startedAt` keeps the slow time. A final item became `never`, 2 of 2. | With right clocks, or that checkpoint at the first start, nobody votes. |
| 910, a lead | A retired relay with logged items starts 70 s fast. | It says `handed on` within 2 s, and all 5 items end `never`, 3 of 3. `estate` goes by an unconfirmed clock. d87160f does the same. | None is lost with a right clock, or with a seat. |
| 911 | A relay's files of items are absent at two starts, with a checkpoint between. Or it starts on an empty or old folder, and no peer has its items. | It says `handed on` at once, and its key signs its leave. All 5 items end `never`, 5 of 5. A checkpoint clears the note of damage, and the other two make none. The bug's page wrongly says that a wiped folder waits 120 s. | None is lost on its own folder. |
| 913 | After an operator's fork, a relay with the old branch's disk or checkpoint first meets the new branch. | For about 2.4 s, before it reports the fork, it says `never` of an item that is final on its own branch: 5 of 6. Once the builders were 36 batches below it. It keeps telling the other branch's `included` until it restarts. | At later starts it says 503. |
| 896 | `send_bulk.py` has a relay with a small quota, and one that is not ready. | Bug 857 is back: `not_ready` outweighs `oversized`, so bundles never shrink. Five runs on two networks paid nothing. | The recipe before this fix pays at its second run. So does this one if the other relay is dead. |

## What held

- The first cases of 910, 912 and 913. For 911, read errors that pass, across two starts too.
- Kills and pauses under load, and then two retirements: 1,149 items, with no loss or wrong answer.
- 912: 38 true batches across three amendments were all `Final` with honest heads, and none was `not valid` with false ones. False heads give former builders' files `Signed` and status 0, as before.
- 880, in 6 halts. 887. 888, beside a move, a new key and a leave. 890, with three starts, and with a copy. 895, in 8 orders of relays. Both scenarios of 900.

Only read, with their tests run three times: 871, 885, 886, 891 and 892. The load for 871 failed in its harness. 897 was only read. No new test seems likely to fail by chance.

## Changed checks

| check | verdict |
| --- | --- |
| 54783088, the founder's death | As strict in what it asserts. Its setup no longer meets bug 55, which has its own tests. |
| d87160f9, a full builder | Looser. It drops a failing assertion. Against 2a9c06a, the mark adds a full batch by arithmetic, so the first case is judged neither way. |
| f4927364, the visitor | As strict. The file is as at 2a9c06a. |
| `short-lives-amid-a-backlog` | A new scenario, which lets nothing expire. Its caps are close: 24,052 of 30,000, 13,934 of 20,000, and 21.7% of 25%. The mark for 241 made it looser, and has since gone. |
| `half-of-the-builders-are-delayed` | A new scenario, so nothing is looser: 6 of 20, and 4.1% of 5%. It has since lost the mark for 906. |
| `fates-in-churn` | Looser. It now excuses 1,000 expired items and 40 stale fates, and excused none. Bug 55's page says so. |
| Fates of unseated builders | Slightly looser than promise 66. The excuse begins at the builder's last block, and not when it is first unready, and has no bound. Wrong fates are still judged. |
| The soak's refused stories | The load is stricter: it asks again, and records what stays refused. The mark of `soak-shards` is looser: 200,000, where 80,321 were seen, all past their retention. |
| `test_each_new_try_has_smaller_bundles` | Looser. It demanded smaller bundles after any failure, and now after one code. It has no `oversized`, and no two relays that differ, which is the case above. |

Promises: operations.md still says that `handed on` means included or expired. At a retired relay it now also means only replicated.
