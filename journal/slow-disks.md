# A relay on a slow disk

With 200 ms added to each sync, a relay accepted all of 60 items a second, and 2 of 2,819 when it was offered 160 (real processes, dc2b026).
The disk still wrote 110 a second, so 1,876 of the refused items were included anyway.

There were two causes. A sync took at most 32 items, and every second one also needed a new file's name synced, which makes 107 a second.
And nothing refused an item until 512 were waiting, so the queue stayed five seconds long, and every write ended after its client's 1.25 s.

## What changed

- **Groups.** Once the oldest item has waited 50 ms, a sync takes all that waits. A file takes at least 8 groups, so its name's sync stays rare.
- **Admission.** The relay times its own writes (`relay/logpace.go`). While they take over 250 ms, it lets only as many wait as the disk has lately synced in time in 750 ms, and 16 more.
  The rest are refused before their upload.

| 160 items/s offered | before | larger groups alone | admission alone | both |
| --- | --- | --- | --- | --- |
| real processes, syncs of 200 ms for 16 s of 20 (`scenarios/slow-disk.toml`): accepted of 3,228 | 1,091 | 3,228 | 2,311 | 3,200 |
| a model of a disk that writes 100 items/s: synced in time, a second | 0 | 0 | | over 90, and none late |

Larger groups cure a disk whose syncs are slow, and do nothing for one that lacks bandwidth. Admission keeps either from falling to nothing. It cost 28 refusals here.

## What lost

| option | why not |
| --- | --- |
| refuse while the oldest write is older than some limit | By arithmetic: what came in before that is as many times too much as the load is over the disk's speed, so those items are late anyway. |
| count the disk's recent work by when each write was asked for, not by when it ended | In the model it saved one refusal after a stall. But syncs of 450 ms fell from 156 items/s to 82, and the disk of 100 items/s had 21 late. |
| let such an item wait in the lobby, as for the prover | Not built. A slow disk needs all of an item's time, and a held item is left 250 ms. |

## Limits

An item waits for the sync under way and then for its own. So with syncs of over 0.6 s hardly any is in time. The relay then queues about 16 at once, which it carries though their clients were refused.
