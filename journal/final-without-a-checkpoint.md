# `final` without a checkpoint

## The problem

A relay tells an ending only once that is on its disk, so that no restart can take it back. It wrote stories only with a checkpoint: every 3 s, or every 6 s with a short log.
So a wallet had `final` about 2.5 s after the builders did. The aim with 2 s blocks was 5 s at the median, and 7 s at p99.

## The options

| option | cost | |
| --- | --- | --- |
| Tell the ending before it is synced. | None. But after a restart the relay would say 503 of that item until builders had searched. | Rejected unbuilt: the answer is less durable. |
| Write the last checkpoint again with each ending. | All of the relay's pending items, a proof and the manifest, in each block. | Rejected unbuilt: a busy relay would write megabytes. |
| A second kind of write, beside checkpoints. | One sync. But a checkpoint takes its stories before its proof is made, so it could write an old state after the ending. | Rejected unbuilt. |
| A checkpoint that is marked `StoriesOnly`. | One appended record and one sync, in each tick that has an ending. One write is under way at a time, so the order holds. | Chosen. |

The disk is then as it would be after a crash in the middle of a checkpoint, which writes its stories first. So the format is unchanged.
Only ended stories are written early, so no story is written more often than its state changes. After a failed write they wait for the next ending or checkpoint.
The slow prover's rule, that endings wait for 6 s at most, is gone.

## Measured

Real processes on a few cores of a busy machine: `tidewater devnet --traffic 30` (6 relays, 4 builders, 2 s blocks), and 120 runs of `tidewater submit --wait`, 213 ms apart, at the relays in turn.
The seconds are from that command's start to its exit. The two builds differed by this change alone, and ran alternately.

| | p50 | p90 | slowest |
| --- | --- | --- | --- |
| before | 6.70, 6.61, 6.94 | 9.14, 9.11, 9.39 | 11.25, 11.04, 10.28 |
| after | 4.55, 4.44, 4.45 | 5.46, 5.30, 5.30 | 6.11, 5.73, 5.72 |

It was not measured at full size, where blocks and pieces take longer.
