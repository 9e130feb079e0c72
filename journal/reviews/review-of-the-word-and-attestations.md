# An independent test of the operator's word, attestations and the example page

A model that wrote none of this work tested it, on real processes on one shared machine, with the `free` prover. Each case ran once unless a count is given.

## What broke

| | |
| --- | --- |
| [Bug 1200](../bugs/bug-1200-a-snapshot-revives-a-word.md) | Snapshots that were restored by the guide made an old word count, and a final batch was replaced. Fixed. |
| [Bug 1201](../bugs/bug-1201-two-tabs-sign-at-once.md) | Two tabs that waited for one paused relay paid twice. Fixed. |
| The guide to a late launch | It said to wait until each builder asks for a word. One that started within the hour never asks. Corrected. |
| A gap in the tests | No test failed if heads above the checkpoint counted as a link. `TestHeadsAboveTheCheckpointMakeNothingFinal` now does. Ten other undone parts of the fixes were each caught. |

## What held

**The word.** A late launch went ahead by the guide with 13 builders, with two shards, with ticks of 3 s, after the trusting period, with a builder and a relay given up, and after five restarts of every builder.
With two builders down when the word was made, it took a second word, as the guide says.
After a total loss the builders refused the last word, a word dated a day ahead, a plain checkpoint, and a word of 5d0383a8. They also refused the last word on copies of their folders.

**Attestations.** None of these gave `Final` or status 0 with a checkpoint: too few signers, a repeated signer, a spare seat, another network's signatures or heads, another batch's attestation, or the attestation of builders who had since been replaced.
The new builders attested the old batch. With three relays of four paused, a builder served no batch that was decided and not witnessed. In a halt, `--heads-from` gave `Final`.
The Python client got an attested file. The commands of 5d0383a8 worked against new nodes, and its folders, checkpoint and batch under the new release.

| 13 builders and 8 relays, 1 s blocks | blocks a second | answers with an attestation | slowest, s | slowest plain answer, s |
| --- | --- | --- | --- | --- |
| 104 clients that ask for none | 0.98 | | | 0.29 |
| 104 clients that ask for one | 1.03 | 6,107 of 6,107 | 0.43 | 0.20 |
| 400 at once at one builder | | all | 0.14 | |
| 200 at once at four relays | | all | 0.55 | |
| 36 clients, two builders dead and two paused | 0.63 | 3,096 of 3,096 | 0.45 | 0.04 |

**The page.** Counted at the builder, it paid once through double clicks after a reload, 14 quick reloads, a killed relay, a paused relay, and a resend after the expiry, of a bundle too. Its button in two tabs made one more payment.

## Seen and left

- `checkpoint --renew` waits 10 s at most, which is under its six ticks if a tick is over 1.6 s. A word that misses a start is only refused.
- An empty `TIDEWATER_CHECKPOINT` is no checkpoint, so `verify` then exits with 0 for `Signed`. An empty `--checkpoint` is refused.
- By reading: a renewed checkpoint may name a batch that is not witnessed, and `verify` takes its word. The API's page now says so.

Not run: a hostile builder, 40 builders, a history longer than a node's 32 attestations reach, and a real network.

## The changed tests

| test | verdict |
| --- | --- |
| `TestASlowFirstStartMakesNoEarlierWordWorkAgain`, `TestAReplacedBatchIsNotFinal`, `TestACheckpointSurvivesCopyingOrFails` | Stricter: two lost their marks, and two gained cases. |
| The helpers that take `Renewable` | As strict. They do what the command does. |
| `TestWhatAWalletConcludesAsTheBuildersAreReplaced` | As strict. Three cases now want `Signed`, which is the fix. |
| `TestVerifyFailsAFinalBatchThatWasChanged` | As strict. It changes the same byte of the commit. |
| `--signed-only` in the conformance rig | As strict, by reading. It is the old exit status, and `false-files` gained a check of `Final`. |
| The mark on `TestANewGenesisLaunchesWithNoWord` | A true excuse: the case fails on real processes, and is listed. |
| `TestAPageOnAnAllowedOriginSignsNothingThatAnotherPagePaidWhileItWaited` | As strict. It still counts what was sent. |
| `TestAPageOnAnAllowedOriginCallsNoResendSafeOnceThePaymentHasEnded` | Looser in reach: nothing tested the warning after an expiry any more. It now runs for both endings. |
| The page's tests with no builder | As strict. The page used not to ask the builder in those cases, and a new test covers that it does. |
| `TestAPageOnAnAllowedOriginTakesNoGatewaysAnswerForARelays` | It was not changed, and had come to fail whenever the item became final before the last click. This review gave it no builder too, and changed none of its checks. |
