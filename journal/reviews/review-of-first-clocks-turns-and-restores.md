# Review of first clocks, turns at a key file, and restores

An independent test of the fixes for bugs 870, 898, 41, 742, 724, 930 and 931, at ca23acf9, on real processes on a loaded machine. The control is d87160f. Clocks were set as in the outside check. Each case ran once unless a count is given.

## What broke

| bug | case | now | control |
| --- | --- | --- | --- |
| 870 | Two builders of four start 100 s fast. Their clocks are mended, and 15 s later a third starts 100 s fast. No relay's clock is wrong. | Batches are 98 s ahead, and valid items get 422 (4 of 4). Not if the third is right. | The same. |
| 742 | 50 runs of `submit --bundle` share a key file, with 1,000 lines each and distinct nonces. | 49 fail, and 9 in a second run: their first lines expire while they take turns. So do 8 of 8 with lives of 10 s (twice). | None fails. |
| 724 | `touch` on every file of every stopped node. | All take themselves for copies, and the chain stands (3 of 3, one watched for 150 s), also after a restart. | It goes on. |
| 724 | Writes of a builder's origin stall for 2.5 s. It is restarted cleanly, over 10 s later. | It takes itself for a copy, with no kill (2 of 2). The chain goes on. | It does not. |
| 930 | A password has a backslash, with HTTPX 0.23.3. | Errors quote `me:4711`, and the client tries that host. | Not run. |

In the first case the two keep a time that their wall clocks have left and that no quorum has had, since `followsWallClock` needs a quorum. At most two wall clocks are ever wrong at once. A `replicated` item was `unseen` until the third clock was mended, and was then included.

## Bug 870 against its cost

Items lived 12 s, and clocks stayed wrong for 24 s.

| case | now | control |
| --- | --- | --- |
| The relays and two builders of four start first, 100 s fast. | No batch, and 503. | 8 batches, up to 98 s ahead; 39 of 40 valid items get 422. |
| One builder of three restarts 1 s fast. | No batch; 20 of 29 `replicated` items expire. | None expires. |
| One of four does, beside a dead one. | No batch; 22 of 25 expire. | None expires. |
| Two of four restart, 100 s fast and 30 s slow. | No batch; 13 of 18 expire. | None expires. |
| One of four restarts 1 s fast. | It learns the time. | The same. |
| The only builder does. | The chain stands. | The same. |

Every halt ended by itself once the clocks were mended.

**The old bug is worse by the fault model, so keep the fix.** It gave wrong answers. The halt gives none, though the model excuses no halt either.
But the cost will be met far more often: it takes one clock that is a second off, where the bug took several that were wrong alike. And relays go on saying `replicated` throughout.

## What held

- **724.** No false verdict after upgrades from d87160f and 594437d, `chown`, `chmod`, a move behind a link, hard links, deleted locks, or 40 kills of every node. `cp -r` is noticed, over the files or in their place. `rsync` was not run.
- **742.** Eight runs of `prove --stdin` made 800 items of 800 equal lines; the control made 709. Eight Python programs made 800. Sixty payers at once succeeded. With the key on a read-only mount, five commands and five Python programs made 5,000 items of 5,000 equal payments.
- **41.** With blocks 12 s apart, 41 of 50 short lives got 503, none got 422, and the 9 accepted were included. The control rejected 22.
- **931.** A relay and a builder waited on read-only mounts, and then served. The control's exited.
- **930.** `/` and `#` are refused, with nothing quoted.

## The changed tests, by reading

| test | verdict |
| --- | --- |
| `TestAWrongClockDoesNotSpreadForHavingStartedFirst` | Stricter: its expected failure must now pass. |
| `TestABuilderLearnsATimeThatWasCarriedFromAQuorum` | Replaced by a weaker one, as its rule was taken back. Bug 898's mark records that. |
| `TestAShortLifeIsJudgedByWhenTheNextBlockIsDue`, `TestWalletsThatShareNothingMakeDifferentItemsOfEqualPayments` | As strict. |
| `TestANodeWhoseSyncsFailAsItStartsResumesByItself` | Stricter. |
| `lives-shorter-than-a-block.toml` | Stricter on rejections. But its `worst` is 1,000 on a measure that ends at 100, so the mark allows any share of refusals. |
| The lab's `moveBack` | As strict. |
| The outside check's `_refill` | As strict on a quick machine. It touches the values only after the whole copy, so if that takes 2 s the old disk shows, and the run is easier unseen. It also can't remove a folder that has a lock and is not in the backup. |
| `TestARestoreThatDropsTheDatesShows` | Can fail by chance, but only in a stall of 2 s between two steps on files. It passed 3 of 3 under load. |

No promise became weaker. But the README no longer lists bug 870. Its entry for 742 leaves out signers that share a key file and differ in lifetime. And bug 724's page says that a false verdict needs a kill.
