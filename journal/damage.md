# A damaged disk

## The problem

A review damaged a stopped relay's files and started it again. Flipped bits were reported. But a truncated or deleted file
lost acknowledged items with no log line. After damage to the checkpoint, the relay answered `covered` for 847 items that it no longer
had, so no client sent them again. After damage to the stories, 81 final answers went back from `included`, five of them to `expired`.

There were two mistakes. Checksums can't show what is absent. And stories were believed as they were read, though they are claims about other files.

## Noticing

Only another file can say that one is short or gone. These options were weighed by argument; only the last was built.

| a witness | why not |
| --- | --- |
| a mark at the end of each file, as we had | it is cut off with the rest |
| gaps in the sequence numbers | a failed write leaves a gap too, and a missing tail leaves none |
| an append-only manifest, as LevelDB has | cut it and the log back together, and the two agree |
| a manifest that is synced and renamed for each group | two more syncs before each answer |
| **one sector, overwritten in place after each sync, and synced at each checkpoint** | |

The rule is that **the manifest never lists more than is durable**. So a length follows its file's sync and needs none of its own, and a file is struck off
durably before it is deleted. A stale manifest is then only a weaker witness, never a false one. It can't be shortened unnoticed, and if it is gone while any
other file is there, that is damage too.

It costs one 512-byte write to the page cache for each group. Logging 2,000 proofs one at a time, on ext4 on a shared VM, in three alternating runs:

| | p50, µs | p99, µs |
| --- | --- | --- |
| without | 464, 446, 423 | 1,234, 926, 793 |
| with | 483, 436, 389 | 1,023, 883, 802 |

## Telling clients

At each start the stories are compared with the items that the relay really holds, and again if a proof turns out invalid. An item that is missing is `lost`. If peers bring its
segment back it is `covered` again, but a client that sends it once more is answered only after a new sync: memory is not a disk.

The harder case is a lost *ending*. The record before it says `covered`, the clock passes the expiry, and the relay says `expired` of an item that it once
called included. We could have kept each ending twice, but any number of copies can be damaged. Instead every unfinished story on a damaged disk is *in doubt*, and
says `lost` where it would have said a provisional `expired`. The chain's verdict ends it, and that can only be the ending that it had.

The doubt has to outlast a second restart, when the manifest has accepted the files as they are. So it is written with the stories, and until that has happened
the manifest keeps a flag.

## How we know

| test | what it does | before |
| --- | --- | --- |
| `TestEveryCombinationOfDamageIsReported` | all 900 combinations, over the four files, of whole, deleted, flipped, halved, and cut at each record | |
| `TestNoDamageToItsFilesMakesARelayLie` | 160 seeds of a relay on the real store, with each file harmed at random, and peers that do or don't remember | 58 failed |
| `TestAnItemThatWasToldAsIncludedIsNeverToldAsExpired` | cuts off an ending, and restarts twice more | failed |
| `TestARelayThatLostAnItemSaysSoAndTheWalletSendsItAgain` | deletes a real process's checkpoint, and waits for the wallet to get the item included | |

`TestPowerLossAtEveryStep` and `TestEveryDiskErrorIsSurvived` are the other half: no power cut or failed write may be *taken* for damage.

We broke the new code in eight ways, and three survived the tests as first written: no flag, no doubt on disk, and success for an item that only peers had given back.
The first two hid behind damage that is found again at every start. All are caught now.

`TestACopyOfALiveFolderOpens` used to demand that a copy with missing and shortened files report nothing, which is the very fault. It now demands a report
exactly when the copy lacks something that its manifest lists. And `TestFaultsHappenToTheirNodes` knew that the lab had wiped a disk by the stories that
its relay forgot. Peers now give those back, so it looks for the relay's report instead.

## Limits

- A folder that is wiped, or restored whole from a backup, agrees with itself. It is noticed only if peers return a segment of which it has no trace.
- After a power cut the manifest may be as old as the last checkpoint. If the log is cut back as well, the items since then go unreported.
- With over about 70 files the manifest passes one sector, and a power cut may tear it. That is a false report, and loses nothing.
- Damage is found at a start. A running relay has what it needs in memory, and doesn't read its files.
