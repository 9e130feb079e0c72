# The operator's word

## The problem

After most disks are lost, builders wait until an operator vouches that the chain has no later batch. That word may stay in the settings, so it must not excuse the next loss.
It used to be a checkpoint dated after the start that met the loss. A slow builder made an old word count again ([bug 995](bugs/bug-995-a-slow-start-revives-an-old-word.md)), and so did an operator's fast clock.
And a launch needed no word unless a file beside the key said that there had been one, so the loss of that file began a second chain ([bug 987](bugs/bug-987-a-writable-key-folder-launches-again.md)).

## What the word names

| option | |
| --- | --- |
| A date, with more bounds on the start's own date | Tried twice. Some wrong clock always got past it. |
| A word for each builder, from its own status | Tried. The operator then has a step for each builder, and seven tests of the guide's steps failed. |
| One word with every builder's latest `life`, of which a builder keeps its last unvouched one | Tried. By reading, any restart before the word is in the settings voids it, and a builder that took one word refuses a second. |
| **The same, and a builder keeps its last 16 lives** | Chosen. A life is a random number that pledges already carry, so no message changes. The text grows by 11 characters for each builder. |

A builder forgets those lives when it sees the chain go on, when its folder shows itself to be a copy, and when `chain/signed` has been deleted ([bug 1200](bugs/bug-1200-a-snapshot-revives-a-word.md)). So a word can name a kept life only if it was made after the loss.

The lives are in a new field of the status, `renewable`. In `unwitnessed` they would have broken older readers, and made a word of a checkpoint that an operator had only copied from there.
The folder's format is unchanged: an older release reads the lives in `chain/origin` as no date, and the checkpoint in `roster/witnessed/given` is saved without them.

**What it doesn't cover.** A snapshot that was taken while the builder waited for a word has the life that this word names. If it does not show as a copy, and nobody deletes `chain/signed`, the word counts again. That is the fault model's row on old disks that don't show.

## What tells a launch

Genesis stands for its operators' word during its first hour. A builder compares that with its start as a quorum dates it, and waits until a quorum has.
Its own clock is not enough: machines that boot in the past would end their surveys as at a launch, and vote once their clocks were set.

A genesis with no `time_ms` counts as old. `tidewater genesis` used to leave the date out for another engine, and no longer does.
At first such a genesis launched with no word, for the sake of programs that make their own. But that left every older network with its own engine at risk for good. Such a program now sets `TimeMs`, and one that calls `tidewater genesis`, as the guides always did, changes nothing.

## Why the first hour stays

Take a launch with no word that starts at a time t, and has a final batch at t + d. Destroy every disk, put the keys and genesis back, and start again.
The second start has the same keys, genesis, settings and empty folders as a first start at t + d would have. So it launches, unless a first start at t + d needs a word too.

So a design is safe only if no batch is final until the time for a launch is over. That leaves three choices, and each breaks the documented launch:

| choice | cost |
| --- | --- |
| Every launch needs the word. | No script, compose file or example launches by starting its nodes. |
| The time for a launch is shorter than the first block takes. | The same, since genesis can't reach the operators so soon. |
| No batch is final until the hour is over. | A new network serves nothing for an hour. |

A mark inside the key's file, or in its attributes, would pass a test that leaves that file in place, and do nothing for a key that comes back from a safe.

The mark could also be turned round: `keygen` makes a file that permits one launch, and the launch deletes it. Losing that file is then safe, and nodes that start where their keys were made need no word.
But [the guide](../docs/operations.md#installing-a-node) installs only `node.key` and genesis, which is just what comes back from the safe. So every such launch would need the word, and a backup from before the launch would bring the file back. This was not built.

## Measured

Real processes, 4 relays and 4 builders, one run each. After a final item every folder is deleted, and every node starts again.

| genesis | the marks | before | now |
| --- | --- | --- | --- |
| two hours old | deleted | the item becomes `never` | the builders wait |
| two hours old | kept | the builders wait | the builders wait |
| new | deleted | the item becomes `never` | the item becomes `never` |

The example rollup, with 3 relays, a sequencer and no `time_ms`, one run each. With every folder and mark deleted, it used to begin a second chain. It now waits, even with the word of its launch still in its settings.
`tidewater devnet` and `tidewater forks` made their own genesis with no date, and now date it. A devnet that stopped before its first block, and resumes over an hour later, waits for a word like any network.

## The word for a launch

The first of those three choices was taken in the end, so the sections on the hour and the marks describe code that is gone. What was left to choose is the word's form.

| option | |
| --- | --- |
| `checkpoint --renew` for every launch | It needs no new code, and still works. But every launch would start its builders, wait, and restart them, on 160 machines too. |
| A flag, or a file beside the key | It stays in the settings or in the safe, and serves the next loss too. |
| An empty file in the builder's folder | It is lost with the chain. But `cp -r` of a folder from before the launch brings it back. |
| **That file, with its own date of birth in it** | Chosen. No tool that copies can set that date. `genesis --relays` can write it, since it makes the keys and names the folders, so scripts that use its settings need no change. |

The builder deletes the file at its first final batch, and when `chain/signed` has been deleted from a folder on which it has run. What is left is the gap of the other word: a snapshot from before the launch that doesn't show, restored at over a third of the builders while every other disk is lost.
