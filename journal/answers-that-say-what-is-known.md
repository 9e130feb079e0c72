# Answers say only what is known

**The problem.** A client may pay again when it hears that its item was not included, and hand over goods when it hears that it was. A review and some testers found answers that could be taken for either, though the node didn't know.

## A story said `included` before that was final

It had `"final": false`, and its batch could be replaced. In `two-builders-rolled-back` (real processes, one run) 322 stories named a batch that did not have the item, and 118 answers said `expired` of items that had been told as included. After the change there were none of either.

| option | |
| --- | --- |
| A new state, `decided` | The most exact. But it breaks every program that switches on the state, and invites the same mistake. |
| `undecided` at a relay | It tells a wallet that its item has passed its expiry, and each item would go through it. |
| **`covered` at a relay, until the expiry** | Chosen. It is what the story said a moment before. |
| `covered` at a builder | It has no segment to name, and no proof at `/proof`. **So a builder says `undecided`.** |
| List an account's decided items with no height | Programs read the height of each. |
| Leave them out of the list | They have left the pool, so both lists would miss them. |
| **The list waits for the witnesses** | Chosen. It waits outside the searches' turn, and then searches again up to that height, so that a busy account does not wait for ever. |

A witnessed inclusion could be told before the relay has it on its disk. But a relay that then restarts after builders have pruned the batch would take a final story back.

**Cost.** Clients hear `included` when they used to hear `final`: about 2 s later, and up to 3 s more for the disk. The stream's `decided` is the early word. A `gap` already followed it whenever its batch was replaced, and the outside check now demands that.

**`most-disks-lost` once broke promise 26 on starved cores,** and left no record. A likely cause is confirmed: with the two surviving relays cut off until the next block is decided, as if starved, dc2b026 breaks it by a `decided` event of a batch that was then replaced. With the gap counted it holds, there and in the scenario itself (real processes, one run each).

**A wrong guess.** Hiding the inclusion in `Relay.Story` too failed seven tests whose stages have no witnesses. That method is the inner story, and only what reaches clients is filtered.

## A 404 looked like "never paid"

After pruning, a paid item and one that was never sent got the same 404 and the same empty list. And behind a balancer, 6 of 9 look-ups of an included item were 404.

| option | |
| --- | --- |
| Only a flag, as in XRPL's `searched_all` | It is false for good once a builder has pruned anything. |
| Set `incomplete` after pruning | Every list of a mature chain would have it, and programs wait for it to clear. |
| **Heights, and the expiries that they rule out** | Chosen. An item can only be in batches shortly before its expiry, so the first and last heads give a span in which a miss is proof. |

A list of several pages gives no span, since batches are pruned and added between its pages.

For a relay that did not accept the item:

| option | |
| --- | --- |
| Another status than 404 | It says the same, and breaks programs. |
| Search the relay's pool | It has no index by ID. By arithmetic a scan takes 0.1 to 0.2 s at the rating in one mesh, and it would miss other shards. |
| **Always ask the builders, who don't deny what they have pending** | Chosen. A relay did the first for 13 minutes after each start, so this deletes an exception. |

With three relays behind nginx, none of 36 look-ups is now 404, half of them after 13 minutes (real processes). **Cost:** a 404 at a relay takes about a tick, and is a 503 while builders are out of reach. Strangers can have a relay search once a tick for good, where they could for 13 minutes. A 404 is still possible in the ticks before two thirds of the builders have the item.

## What is not known is a 503

| case | verdict | test |
| --- | --- | --- |
| A builder said 404 of an item that expired while its block was decided. | true | `TestABuilderDeniesNoItemThatExpiresWhileItsBlockIsDecided` |
| A relay with a wrong clock rejected valid items. | true: [bug 87](bugs/bug-87-all-peers-confirm-a-wrong-clock.md) | `TestARelayThatOnlyLiarsAnswerRejectsNoValidItem` |
| The pool listed items that a lost batch may have. | true | `TestARelayCarriesBarredItemsAndTakesNoMoreUntilTheTagsTurnUp` |
| With no chain, a damaged batch was a 404, and the list left it out silently. | true | `TestDamagedBatchesThatNobodyElseHasAreReportedAndLeftOut` |
| A new folder's name was never synced, if its maker ended first. | true | `TestAFolderWhoseMakerEndedBeforeItSyncedTheNameOutlivesAPowerLoss` |
| Builders denied an item just above a lost batch that was witnessed late. | true | `TestAnUndatedSearchDeniesNothingJustAboveALostBatchThatWasWitnessedLate` |
| A replaced batch was reported as damage. | true | `TestABatchThatWasReplacedIsNoDamage` |

Each test failed before its fix.

## Wiping builders in turn

It once lost 129 of 234 final batches ([bug 138](bugs/bug-138-history-leaves-with-a-builder.md)), and only the guide said to wait. `/readyz` can't wait for batches, since a halted chain must not hold up coverage. So `/syncz` does, and `deploy/roll.sh` and the compose file use it. Four builders that the script wiped in turn kept all 54 batches (real processes, one run; relays still had the pieces of so short a history).

`batches_missing` was too low in two ways. It counted only up to the height that the builder had applied, and it took batches that no node had for pruned. A builder that keeps all batches still can't tell those apart, and counting them would fail the probe for good at every archive that joined late. So there it leaves them out, once every builder has said that it lacks them.

## Every case in which the answer is 503 or undecided

This is the wording of docs/api.md at e9d4227.

A relay can't tell whether it has come back on an old or empty disk. So it has builders search the chain before any 404, and after a start before it tells a story that had not ended.
That takes about a tick. Unless a quorum of the builders can, the answer is `503 not_ready`. Such a relay tells of an included item again, as final; of one that is in no batch it may say `lost`, `undecided` or 404, but never another ending.
If the item's batch is lost too, builders go by its tags. The story is then `included` with `"expiry_ms": 0`, since nobody has the item's bytes, until they are sent again. If the tags are gone as well, a story that the relay has found pending on its disk is 503 until the item is included or expires.
A story that has not ended is not forgotten. A relay that has had 65,536 which no builder could decide drops the oldest, and from then on says 503 in place of 404.
Treat a 404 from the relay that accepted an item as `lost`. If you send an item again, and a notice from before the relay's start shows that it may be included, the answer waits for a search too, and is `included` or `503 not_ready`.
For 130 s after its start a relay may lack the notices that would show that. It then takes the item all the same, but the story is `undecided` until builders have searched for it, which takes about a tick if they can be reached. `replicated` waits for that, so it ends `unconfirmed` until a new network's launch is over. If over a third of the builders have searched, but no quorum, the answer is a success whose state is still `undecided`.

From an item's expiry until a batch closes that expiry, a builder that has had the item answers 503, since a block that is being decided may have it.
Without a chain, a builder knows only what is pending.

`/v1/pool` lists an account's pending items, and `/v1/items` its included ones, newest first, in pages: pass `next` as `cursor`. Each takes `sender` or `recipient`, which matches a blob's root too.
Ask in that order, and an item that is included meanwhile is not missed: the second list has only final items, so it waits up to 3 s for a batch that is decided, and is then a 503. A block that is being decided may have items that have since expired. So an account's pool is 503 from the expiry of one of its items until a batch closes that. Every account's is, until the next batch, at a builder that has just become ready or has seen very many expire. Each page of a batch's JSON reads the whole batch, so to read all of a large one, take its file.

Neither list leaves anything out silently, so a builder answers `503 not_ready` in these cases. `/readyz` doesn't wait for the chain, since a halt must not hold up coverage.

| 503 for | while |
| --- | --- |
| the pool | the builder is not ready, is behind the chain, or can't tell; or the page has an item that a lost batch may have included |
| an item, a proof or a segment that it lacks | it is not ready |
| the list of batches, and a batch that it lacks | over two thirds of the builders have yet to tell it the chain's height, or it has yet to fetch all that it keeps from `from` up to there |
| those, and any story that is not final | it is behind, or has not heard from that many for five ticks, as after a pause or a cut. Also while another builder is away and a batch has awaited its witnesses for five ticks, or its newest word from most relays is that old, with its way there and back. It still serves its witnessed batches by their heights |
| a batch that is decided but not [witnessed](../docs/guarantees.md#with-a-chain) | that lasts; the request first waits up to 3 s. The list's heights are consecutive, and end at the newest witnessed batch |
| any batch | it has just started, and has not heard from relays or other builders; or it is below [its checkpoint](../docs/operations.md#checkpoints) |
| a batch newer than it had, if it was away for over 130 s | the others may have a rival of its newest, and it has yet to fetch what lies between |
| a batch that it is set to keep, and any item that it can't find | no node can supply that batch, which may be gone for good |
| a list that would reach down to such a batch | a quorum of the builders and its own relays have not all failed to supply it. After that the list leaves it out, and says `"incomplete": true` |

With no chain, a batch is a 503 if its file is damaged. The list then leaves it out, and says `incomplete` too.
