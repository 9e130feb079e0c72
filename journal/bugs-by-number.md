# The bugs, by number

A review at 2efa78f found the first 89, and numbered them worst first. The rest were found while those were mended.
[The known issues](../docs/known-issues.md) say what is left of each that is open.

| bug | | |
| --- | --- | --- |
| [1](bugs/bug-01-witnesses.md) | batches that were served as final were replaced | closed |
| [2](bugs/bug-02-a-block-dated-at-the-end-of-time.md) | one proposal's date crashed every builder, again at each start | closed |
| [3](bugs/bug-03-testimony-from-the-year-zero.md) | one testimony's date crashed every builder that asked | closed |
| [4](bugs/bug-04-one-block-in-two-encodings.md) | one block in two encodings kept a builder down for good | closed |
| [5](bugs/bug-05-a-replaced-batch-panics.md) | a builder that held a replaced batch panicked at every start | closed |
| [6](bugs/bug-06-a-negative-loss-spins.md) | one proposal made every builder spin for ever | closed |
| [7](bugs/bug-07-a-full-disk-stops-the-chain.md) | a disk that was full for 3 s stopped the chain for good | closed |
| [8](bugs/bug-08-a-lock-without-its-block.md) | a power cut during a vote stopped the chain | closed |
| [9](bugs/bug-09-liars-set-a-clock.md) | liars set a restarted relay's clock | closed |
| [10](bugs/bug-10-two-relays-one-wrong-clock.md) | two relays with one wrong clock deleted what they had accepted | closed |
| [11](bugs/bug-11-a-wrong-cutoff-is-kept.md) | a proof kept a wrong clock's cutoff | closed |
| [12](bugs/bug-12-a-delay-teaches-a-wrong-time.md) | a delay taught nodes a wrong time | closed |
| [13](bugs/bug-13-all-clocks-ahead.md) | every node restarted an hour ahead | open, in whole or part |
| [14](bugs/bug-14-all-machines-sleep.md) | after all machines slept, nodes stayed behind for good | closed |
| [15](bugs/bug-15-a-backlog-is-no-flood.md) | after a long cut, builders took the backlog for a flood | open |
| [16](bugs/bug-16-a-deferred-cell.md) | a deferred cell was never asked of another builder | closed |
| [17](bugs/bug-17-batches-given-up-while-served.md) | the chain gave up batches that an honest builder was serving | open |
| [18](bugs/bug-18-a-lost-batch-bars-other-items.md) | a lost batch barred up to 130 s of items that were never in it | open |
| [19](bugs/bug-19-expired-of-an-included-item.md) | `expired` was said of included items | open |
| [20](bugs/bug-20-verify-asks-one-question.md) | `verify` let the file choose the question | closed |
| [21](bugs/bug-21-roster-request-decodes-to-gigabytes.md) | a stranger's request took gigabytes | closed |
| [22](bugs/bug-22-turns-in-a-row.md) | builders whose turns were in a row held up the chain | closed |
| [23](bugs/bug-23-one-turn-fails-the-rest.md) | one hostile turn made every honest turn fail | open |
| [24](bugs/bug-24-requests-stop-the-chain.md) | valid requests to change the roster stopped the chain | closed |
| [25](bugs/bug-25-one-disk.md) | an acknowledged item is on one disk | closed |
| [26](bugs/bug-26-a-final-batch-is-gone.md) | a final batch was gone for good if a quorum's disks were lost | open |
| [27](bugs/bug-27-a-clock-deletes-stories.md) | a wrong clock deleted the stories | closed |
| [28](bugs/bug-28-a-backlog-after-a-halt.md) | after a halt, new items waited behind the backlog | open, in whole or part |
| [29](bugs/bug-29-a-new-builder-is-slow-to-vote.md) | a new or wiped builder took up to 98 s to vote | open |
| [30](bugs/bug-30-starved-proposers.md) | a proposer that was short of cores threw its drafts away | closed |
| [31](bugs/bug-31-a-censored-relay.md) | a censored relay that missed its vouchers never left its builder | closed |
| [32](bugs/bug-32-a-lagging-builder.md) | a builder that said that it lagged kept a cell reserved | closed |
| [33](bugs/bug-33-unreadable-sector.md) | one unreadable sector kept a relay from starting | closed |
| [34](bugs/bug-34-batch-that-was-not-stored.md) | a batch that could not be stored took its items with it | closed |
| [35](bugs/bug-35-leaving-with-items.md) | a relay that left could take accepted items with it | closed |
| [36](bugs/bug-36-replacing-the-only-builder.md) | replacing the only builder could end the chain | closed |
| [37](bugs/bug-37-key-not-synced.md) | `keygen` handed out a public key before the secret was synced | closed |
| [38](bugs/bug-38-removed-while-cut-off.md) | a relay that was removed while cut off | closed |
| [39](bugs/bug-39-two-processes-one-key.md) | two processes with one key both accepted | closed |
| [40](bugs/bug-40-a-blind-relay.md) | a relay whose peers proved the empty set could not see an overload | open, in whole or part |
| [41](bugs/bug-41-items-that-no-block-can-include.md) | relays accept items that no block can include | open |
| [42](bugs/bug-42-backdated-batches.md) | a batch could be dated 5 s back | closed |
| [43](bugs/bug-43-stale-builder.md) | a builder that was behind denied what was final | closed |
| [44](bugs/bug-44-replaced-batch.md) | a builder called a replaced batch final, kept it, or went on indexing it | closed |
| [45](bugs/bug-45-final-before-witnessed.md) | final stories and checkpoints named a batch that nobody had witnessed | closed |
| [46](bugs/bug-46-stream-gaps.md) | the stream skipped batches silently, and announced ones that could not be fetched | closed |
| [47](bugs/bug-47-below-a-hole.md) | a builder answered 404 for good for a batch that another had | closed |
| [48](bugs/bug-48-covered-after-it-was-dropped.md) | a relay said `covered`, and 200, for an item that it had dropped | closed |
| [49](bugs/bug-49-notices-before-the-time.md) | notices that came before the time was learnt were never applied | closed |
| [50](bugs/bug-50-sealed-and-expired.md) | with no chain, a sealed item ended as `expired` | closed |
| [51](bugs/bug-51-commit-served-before-sync.md) | an embedded engine's commit was served before it was synced | closed |
| [52](bugs/bug-52-not-caught-up.md) | nodes that had not caught up answered as if they had | closed |
| [53](bugs/bug-53-former-builders.md) | former builders can mislead a node that has no checkpoint | closed |
| [54](bugs/bug-54-prove-and-submit.md) | `prove --stdin` fell out of step, and `roster submit` waited in vain | closed |
| [55](bugs/bug-55-a-builder-in-doubt-waits.md) | a builder in doubt waits for every other | open |
| [56](bugs/bug-56-locked-on-a-lost-block.md) | builders that were locked on a lost block, or differed on a lost batch, needed operators | open |
| [57](bugs/bug-57-private-blocks.md) | one relay cost every block a round | open |
| [58](bugs/bug-58-crash-while-moving.md) | one crash while a builder moved halted a small chain | closed |
| [59](bugs/bug-59-last-relay-leaves.md) | the last relay could leave | closed |
| [60](bugs/bug-60-genesis-that-cannot-run.md) | `genesis` accepted settings with which no node starts | closed |
| [61](bugs/bug-61-commit-of-empty-signatures.md) | one notice took a relay to 700 MB | closed |
| [62](bugs/bug-62-testimony-fills-memory.md) | one testimony took a starting builder to 4 GB | closed |
| [63](bugs/bug-63-a-proposal-decodes-to-gigabytes.md) | a proposal of 7 MB took 1.75 GB to parse | closed |
| [64](bugs/bug-64-unproven-answers.md) | unproven answers were bounded for each feed, and not in all | closed |
| [65](bugs/bug-65-amendments-stay-in-memory.md) | every amendment stays in memory | closed |
| [66](bugs/bug-66-paused-prover.md) | a paused prover made its node's memory grow | closed |
| [67](bugs/bug-67-one-address-floods-the-api.md) | one address kept wallets from a relay, and blinded its metrics | open, in whole or part |
| [68](bugs/bug-68-work-outside-any-budget.md) | pings, gossip and repeated requests were outside any budget | closed |
| [69](bugs/bug-69-two-geneses-one-id.md) | two genesis files could have one network ID | closed |
| [70](bugs/bug-70-voucher-for-another-relay.md) | a voucher for one relay was good for another | closed |
| [71](bugs/bug-71-web-page-takes-profiles.md) | a web page could take a node's profiles | closed |
| [72](bugs/bug-72-too-many-rows.md) | an honest Have could have too many rows | closed |
| [73](bugs/bug-73-builders-behind-under-attack.md) | at full size, builders fall behind under attack | open |
| [74](bugs/bug-74-relays-start-at-once.md) | items are late when a third of the relays start at once | open |
| [75](bugs/bug-75-late-on-their-own-side.md) | items were late on their own side of a partition | closed |
| [76](bugs/bug-76-late-as-a-cut-heals.md) | items are late as a cut heals under a delay | open |
| [77](bugs/bug-77-late-after-a-long-cut.md) | a long cut's backlog, and a long tick's return, are late | open |
| [78](bugs/bug-78-replayed-rows.md) | replayed included segments made items late at a restarted builder | closed |
| [79](bugs/bug-79-large-rivals.md) | large rivals kept builders from opening honest feeds' rows | closed |
| [80](bugs/bug-80-late-beside-hostile-builders.md) | items are late beside hostile builders | open |
| [81](bugs/bug-81-censored-all-round.md) | a relay that is censored all round is late | open |
| [82](bugs/bug-82-shortages.md) | in a shortage, items are late and answers take over 2 s | open |
| [83](bugs/bug-83-overload-with-a-long-tick.md) | an overload with a long tick | open |
| [84](bugs/bug-84-over-the-rating.md) | over 125% of a small rating is accepted | open |
| [85](bugs/bug-85-under-the-rating.md) | under 90% is accepted, or refusals outlast an overload | open |
| [86](bugs/bug-86-refused-within-the-rating.md) | valid items are refused within the rating | open |
| [87](bugs/bug-87-all-peers-confirm-a-wrong-clock.md) | a relay believed a wrong clock that its peers or a hostile builder confirmed | open |
| [88](bugs/bug-88-requests-wait.md) | hostile members could make others' requests wait 8 hours | closed |
| [89](bugs/bug-89-speed.md) | two bounds of speed are missed | open |
| [90](bugs/bug-90-a-vote-that-nobody-kept.md) | a builder can vote twice once every copy of its first vote is lost | open |
| [91](bugs/bug-91-example-wallets-call-silence-failure.md) | the example wallets took silence for failure | closed |
| [92](bugs/bug-92-seats-picked-for-one-height.md) | seats can be picked to be in a row at one height | closed |
| [93](bugs/bug-93-junk-fills-the-consensus-log.md) | a hostile builder could fill another's consensus log | closed |
| [94](bugs/bug-94-unwitnessed-branch.md) | a batch that was never witnessed can be replaced | open |
| [95](bugs/bug-95-a-storm-of-dials.md) | when a large cut heals, a storm of dials holds up every builder | closed |
| [96](bugs/bug-96-lost-on-a-builders-word.md) | a relay that had kept its disk said `lost` of included items | closed |
| [97](bugs/bug-97-a-replaced-batch-ends-a-story.md) | a replaced batch can end a story wrongly | closed |
| [98](bugs/bug-98-a-crowded-bucket.md) | a crowded bucket keeps a story from ending | closed |
| [99](bugs/bug-99-pledges-held-back.md) | hostile builders and dead relays together keep every batch from being served | closed |
| [100](bugs/bug-100-most-relays-away.md) | the chain waits while 45% of the relays are away | open |
| [101](bugs/bug-101-honest-relays-in-a-flood.md) | honest relays below the fair level refused items while hostile ones flooded | closed |
| [102](bugs/bug-102-acknowledgements-take-over-a-tick.md) | acknowledgements took over a tick | closed |
| [103](bugs/bug-103-refused-as-a-stall-ends.md) | an item that comes as a stall ends is refused, unless it says when it was sent | open |
| [104](bugs/bug-104-a-sync-after-a-failed-one.md) | a restart trusted a sync that came after a failed one | closed |
| [105](bugs/bug-105-forgotten-with-no-damage.md) | a full disk made a relay forget items, with no report of damage | closed |
| [106](bugs/bug-106-embedded-nodes-could-not-join.md) | an embedded node could not join, or start once genesis was old | closed |
| [107](bugs/bug-107-an-inherited-mark.md) | a seat's new holder was taken for an equivocator | closed |
| [108](bugs/bug-108-a-hung-prover-delays-a-stop.md) | a builder whose prover hung took 10 s to stop | closed |
| [109](bugs/bug-109-a-lock-across-a-deletion.md) | a disk that hung over a damaged file stopped a builder's loop | closed |
| [110](bugs/bug-110-tags-and-pieces-cost-bytes.md) | tags and pieces take a relay over its bound on bytes | open |
| [111](bugs/bug-111-late-rows-never-announced.md) | with many shards, late rows were never announced | closed |
| [112](bugs/bug-112-records-of-one-byte.md) | TLS records of one byte were read outside any quota | closed |
| [113](bugs/bug-113-headers-read-a-batch.md) | a HEAD request read a whole batch | closed |
| [114](bugs/bug-114-large-items-cost-bytes.md) | the largest items take a relay over its bounds on bytes | open |
| [115](bugs/bug-115-small-bytes-parse-large.md) | a stranger's headers or ClientHellos filled a relay | closed |
| [116](bugs/bug-116-pings-held-open.md) | members filled a relay with calls that they held open | closed |
| [117](bugs/bug-117-large-requests-to-small-services.md) | every service between builders took requests of 4 MiB | closed |
| [118](bugs/bug-118-builders-that-decline.md) | builders that decline a surrounded relay kept it from all others | open |
| [119](bugs/bug-119-lists-lack-the-first-batch.md) | wiped builders' lists lacked the first batch | closed |
| [120](bugs/bug-120-stories-stay-unanswered.md) | after most disks were lost, wiped relays never told some stories | closed |
| [121](bugs/bug-121-deleted-for-an-unwitnessed-removal.md) | items were deleted for a removal that was not witnessed | closed |
| [122](bugs/bug-122-another-engine-gets-no-survey.md) | with another engine, a batch that was served as final was replaced | closed |
| [123](bugs/bug-123-a-slow-client-is-unconfirmed.md) | a healthy relay told slow clients `unconfirmed` | closed |
| [124](bugs/bug-124-recounts-hold-up-searches.md) | hostile relays' recounts held up honest searches | closed |
| [125](bugs/bug-125-a-wiped-builder-fetches-too-little.md) | a wiped builder did not fetch all that it must keep | closed |
| [126](bugs/bug-126-a-removal-dated-in-the-past.md) | a removal took force in the past, and acknowledged items were lost | closed |
| [127](bugs/bug-127-builders-leave-with-a-batch.md) | builders that left together took final batches with them | closed |
| [128](bugs/bug-128-a-former-builder-denies-batches.md) | a former builder denied final batches | closed |
| [129](bugs/bug-129-an-amendment-before-its-notice.md) | builders that were killed as they saved an amendment never voted again | closed |
| [130](bugs/bug-130-an-included-item-is-declined.md) | a relay that had lost its disk declined an included item | closed |
| [131](bugs/bug-131-ready-beside-a-dead-prover.md) | a builder stayed ready beside a dead prover | closed |
| [132](bugs/bug-132-a-dead-prover-loses-batches.md) | a builder whose prover was down took batches for lost | closed |
| [133](bugs/bug-133-pieces-never-dealt-again.md) | pieces that a relay lacked were never dealt again | closed |
| [134](bugs/bug-134-a-new-key-voids-the-pieces.md) | a builder's change of key voided its pieces | closed |
| [135](bugs/bug-135-a-witness-that-has-forgotten.md) | a relay that had lost its disk let builders replace final batches | closed |
| [136](bugs/bug-136-no-pruning-after-a-start.md) | a builder with a full disk could not be made to prune | closed |
| [137](bugs/bug-137-a-pool-of-final-items.md) | a builder that was behind the chain listed final items as pending | closed |
| [138](bugs/bug-138-history-leaves-with-a-builder.md) | a builder's successor lacked the older batches, and nothing said so | closed |
| [139](bugs/bug-139-a-crash-stays-down.md) | the systemd unit would not restart a node that crashed | closed |
| [140](bugs/bug-140-pruned-before-it-was-served.md) | batches were pruned before anybody could fetch them | closed |
| [141](bugs/bug-141-a-relay-pledges-both-branches.md) | a relay helped to witness two branches, and forgot a fork | closed |
| [142](bugs/bug-142-forgotten-before-it-ended.md) | a relay forgot a story that had never become final | closed |
| [143](bugs/bug-143-a-quorum-that-has-forgotten.md) | builders on old disks said 404 of what another served as final | closed |
| [144](bugs/bug-144-expired-items-in-the-pool.md) | the pool listed expired items as pending | closed |
| [145](bugs/bug-145-a-list-sealed-in-part.md) | a seal of listed items could leave some out | closed |
| [146](bugs/bug-146-evidence-from-a-pruned-batch.md) | evidence from a pruned batch was 503, and not 404 | closed |
| [147](bugs/bug-147-stories-end-slowly-after-a-halt.md) | after a halt, stories end slowly | open |
| [148](bugs/bug-148-a-search-that-had-to-write.md) | with a full disk, every lookup of an item could be 500 | closed |
| [149](bugs/bug-149-waiting-for-vacant-seats.md) | relays that restarted together waited for vacant seats | closed |
| [150](bugs/bug-150-submit-waits-for-a-builder-that-is-shut-out.md) | `roster submit` waited for a builder that could hear no more | closed |
| [151](bugs/bug-151-the-example-page-pays-twice.md) | the example page paid twice, and the Python wallet died with its relay | closed |
| [152](bugs/bug-152-expired-items-announced.md) | builders announced expired items as covered | closed |
| [153](bugs/bug-153-copies-outgrow-the-disk.md) | a relay that kept restarting outgrew its bound on the disk | closed |
| [154](bugs/bug-154-a-removed-relay-says-lost.md) | a removed relay said `lost` of items that were included | closed |
| [155](bugs/bug-155-an-older-checkpoint.md) | a restarted node gave an older checkpoint than before | closed |
| [156](bugs/bug-156-a-final-story-retold.md) | a relay that had lost its disk retold a final story as not final | closed |
| [157](bugs/bug-157-covered-after-a-long-outage.md) | after a long outage, expired items were called covered | closed |
| [158](bugs/bug-158-only-the-lower-seat-dials.md) | a mistyped address halted a small chain for good | closed |
| [159](bugs/bug-159-a-restart-ends-a-refusal.md) | a relay's restart made a second batch final at one height | closed |
| [160](bugs/bug-160-pledged-before-the-link-was-asked-for.md) | a relay pledged a rival before it had asked for the link | closed |
| [161](bugs/bug-161-exports-beside-a-dead-prover.md) | a builder that got only exports stayed ready beside a dead prover | closed |
| [162](bugs/bug-162-a-wiped-relay-witnesses-twice.md) | a relay that has lost its disk helps to witness a second branch | closed |
| [163](bugs/bug-163-relays-miss-a-change-of-every-builder.md) | relays that miss a change of every builder's key never hear of it | closed |
| [164](bugs/bug-164-a-silent-peer-keeps-its-turn.md) | a relay asked one silent builder again and again | closed |
| [165](bugs/bug-165-denials-come-one-a-round-trip.md) | when many relays start, their searches wait for each other | closed |
| [166](bugs/bug-166-pieces-that-a-full-disk-refused.md) | pieces that a full disk had refused were never dealt again | closed |
| [167](bugs/bug-167-a-salvage-looks-like-an-overload.md) | a salvage looks like an overload | closed |
| [168](bugs/bug-168-the-pool-lists-a-second-copy.md) | the pool listed a final item as pending, if it had been sent again | closed |
| [169](bugs/bug-169-a-removed-relay-acknowledges-a-resend.md) | a removed relay said `covered` to a resend | closed |
| [170](bugs/bug-170-witnessed-batches-deleted-for-a-rival.md) | a builder deleted its witnessed batches for a rival | closed |
| [171](bugs/bug-171-mending-ends-at-a-refused-write.md) | one refused write ended a relay's mending for good | closed |
| [172](bugs/bug-172-a-new-builder-skips-late-batches.md) | a new or wiped builder skipped batches that were witnessed late | closed |
| [173](bugs/bug-173-pending-though-in-a-lost-batch.md) | a builder called an item of a lost batch pending | closed |
| [174](bugs/bug-174-a-short-history-called-malformed.md) | `verify` called a true history of the roster malformed | closed |
| [175](bugs/bug-175-the-page-keeps-a-dead-item.md) | the example page kept sending a dead item | closed |
| [176](bugs/bug-176-a-builder-that-nobody-can-dial.md) | a mistyped address halted a small chain at the next restart | closed |
| [177](bugs/bug-177-batches-of-a-builder-that-is-down.md) | batches did not count as missing while their only holder was down | closed |
| [178](bugs/bug-178-ready-at-the-first-verdict.md) | a builder was ready as soon as its prover was back | closed |
| [179](bugs/bug-179-in-neither-list.md) | an item that expired while its block was being decided was in neither list | closed |
| [180](bugs/bug-180-a-twin-takes-every-link.md) | a twin that accepted nothing could keep the other from its peers | closed |
| [181](bugs/bug-181-submit-waits-before-the-grant.md) | `roster submit` waited for a builder that had missed the amendment itself | closed |
| [182](bugs/bug-182-marks-hold-up-deals.md) | marks made `final` fall behind where relays are far | closed |
| [183](bugs/bug-183-short-lives-keep-expired-items.md) | a relay that keeps restarting never lets go of expired items | closed |
| [184](bugs/bug-184-an-older-balance-after-a-restart.md) | a restarted node of the example rollup told an older balance | closed |
| [185](bugs/bug-185-a-chain-spliced-from-two.md) | a builder served a chain that was spliced from two witnessed branches | closed |
| [186](bugs/bug-186-a-full-disk-never-prunes-late-batches.md) | a builder whose disk had filled with unwitnessed batches put off pruning them | closed |
| [187](bugs/bug-187-a-slow-batch-halts-the-chain.md) | a slow batch that the next block needed never came | closed |
| [188](bugs/bug-188-served-before-it-was-synced.md) | with no chain, a batch was served before it was durable | closed |
| [189](bugs/bug-189-denied-while-still-fetching.md) | builders that were still fetching batches denied their items | closed |
| [190](bugs/bug-190-heads-fetched-for-ever.md) | a relay that had been away for long fetched the same heads for ever | closed |
| [191](bugs/bug-191-a-wiped-relay-speaks-for-the-jury.md) | a wiped relay let builders on old disks deny a final batch | closed |
| [192](bugs/bug-192-a-builder-is-left-with-no-feed.md) | a builder that was cut off with its relays is left with no feed | closed |
| [193](bugs/bug-193-many-blocks-in-a-tick.md) | with many blocks in a tick, hardly any was witnessed | closed |
| [194](bugs/bug-194-a-relay-lets-go-of-its-witnessed-batch.md) | a relay went over to a second witnessed branch with no alarm | closed |
| [195](bugs/bug-195-follow-hides-a-gap.md) | `Follow` from the oldest event could hide a gap | closed |
| [196](bugs/bug-196-the-page-forgets-an-undecided-payment.md) | with no chain, the example page signed a payment twice | closed |
| [197](bugs/bug-197-a-search-passes-over-a-damaged-batch.md) | a builder that mended a batch during a search denied its items | closed |
| [198](bugs/bug-198-a-waiting-builder-says-404.md) | a builder that waited for its seat said 404 of final batches | closed |
| [199](bugs/bug-199-votes-below-its-checkpoint.md) | builders voted below their checkpoint, and denied the batch that it names | closed |
| [200](bugs/bug-200-newcomers-outvote-the-one-that-knows.md) | builders that joined one skipped the batches that it had only lately served | closed |
| [201](bugs/bug-201-nothing-missing-while-it-asks.md) | a wiped builder reported nothing missing while it asked what is owed | closed |
| [202](bugs/bug-202-a-slow-holder-counts-for-none.md) | batches did not count as missing while their only holder was slow | closed |
| [203](bugs/bug-203-a-failed-read-keeps-a-replaced-batch.md) | a read that failed left a replaced batch to be served | closed |
| [204](bugs/bug-204-short-lives-never-prune.md) | a builder that restarted more often than once a minute never pruned | closed |
| [205](bugs/bug-205-censuses-block-a-start.md) | a builder did not start if its folder of censuses could not be opened | closed |
| [206](bugs/bug-206-a-late-click-pays-twice.md) | the example page paid twice for a click that waited | closed |
| [207](bugs/bug-207-head-of-a-stream.md) | after `HEAD` of a stream, the connection's next request got no answer | closed |
| [208](bugs/bug-208-the-cure-for-a-fork-picks-the-other-chain.md) | the guide's cure for a fork brought back the chain that was discarded | closed |
| [209](bugs/bug-209-a-name-that-was-never-synced.md) | a restart served a batch whose name was never synced | closed |
| [210](bugs/bug-210-an-old-checkpoint-keeps-a-node-down.md) | an old checkpoint and one damaged file kept a node down | closed |
| [211](bugs/bug-211-another-networks-checkpoint.md) | another network's checkpoint raised a false alarm for a fork | closed |
| [212](bugs/bug-212-the-checker-waits-for-a-block.md) | after a long outage the rollup waited for an item, and its checker for a block | closed |
| [213](bugs/bug-213-a-leaver-that-restarts.md) | a builder that restarted as it left halted the chain for good | closed |
| [214](bugs/bug-214-waiting-for-the-founders.md) | a builder that has forgotten its witnessed height waits for the founding relays | closed |
| [215](bugs/bug-215-the-wallet-waits-on-heartbeats.md) | the Python wallet waited for ever on a quiet stream | closed |
| [216](bugs/bug-216-final-is-late-at-a-long-tick.md) | at a long tick a relay's `final` was half a minute late | closed |
| [217](bugs/bug-217-items-below-a-lost-batch.md) | one lost batch kept a wiped relay from telling of its items in earlier ones | closed |
| [218](bugs/bug-218-a-child-dies-with-a-thread.md) | a test that ended a thread killed other tests' nodes | closed |
| [219](bugs/bug-219-rivals-push-out-a-signed-batch.md) | with an embedded engine, 16 rivals pushed out a batch that then became final | closed |
| [220](bugs/bug-220-current-by-its-own-echo.md) | a builder that was behind was vouched for by its own echo | closed |
| [221](bugs/bug-221-a-segment-of-another-shard.md) | asked for as documented, a shard's segment was denied, or another was given | closed |
| [222](bugs/bug-222-a-node-dies-with-its-logger.md) | a node died when whatever read its log did | closed |
| [223](bugs/bug-223-the-next-key-is-no-twin.md) | a builder's change of key raised a false alarm for a twin | closed |
| [224](bugs/bug-224-signing-as-root.md) | a request that root had signed kept a relay's next key from starting | closed |
| [225](bugs/bug-225-pieces-wait-for-an-empty-seat.md) | pieces waited for a vacant seat, until new ones had pushed them out | closed |
| [226](bugs/bug-226-denied-while-the-holder-is-down.md) | final items were denied while their only holder was down | closed |
| [227](bugs/bug-227-denied-before-word-of-a-loss.md) | a wiped relay denied final items until it heard that their batch was lost | closed |
| [228](bugs/bug-228-pending-in-a-lost-batch.md) | a relay on an old disk called a final item `covered`, once its batch and tags were lost | closed |
| [229](bugs/bug-229-an-old-roster-after-a-pause.md) | `tidewater roster` printed an old roster as the latest | closed |
| [230](bugs/bug-230-far-from-every-builder.md) | no vouchers reached a relay that was far from every builder | closed |
| [240](bugs/bug-240-too-many-unconfirmed.md) | over 1% of requests can end unconfirmed | open |
| [241](bugs/bug-241-old-items-are-told-as-replicated-late.md) | after a restart or a long cut, old items are told as replicated late | open |
| [280](bugs/bug-280-a-slow-clock-ends-a-wiped-relays-doubt.md) | a slow clock ends a wiped relay's doubt too soon | fixed |
| [290](bugs/bug-290-a-forgery-needed-a-chain.md) | the outside check crashed on a network with no chain | closed |
| [291](bugs/bug-291-the-offenders-beat-was-short.md) | the outside check sent a valid Beat as an offence | closed |
| [292](bugs/bug-292-a-generator-with-no-client.md) | the race against GossipSub panicked | closed |
| [293](bugs/bug-293-a-name-that-only-builders-have.md) | the outside check owed a relay a segment that no relay had | closed |
| [294](bugs/bug-294-a-devnet-before-its-launch.md) | a new devnet answered `unconfirmed` | closed |
| [305](bugs/bug-305-orphans-travel-slowly.md) | hostile rivals kept a twin's item out | closed |
| [330](bugs/bug-330-bundles-outlast-an-overload.md) | refusals outlast an overload of bundles | open |
| [350](bugs/bug-350-rivals-fill-the-lists.md) | hostile rivals fill a builder's lists | closed |
| [360](bugs/bug-360-an-overload-of-bundles.md) | too little is accepted in an overload of bundles | open |
| [361](bugs/bug-361-not-ready-for-an-expired-item.md) | a restarted relay says `not_ready` to an expired item for longer | closed |
| [365](bugs/bug-365-each-search-read-a-whole-batch.md) | each search read a whole batch | closed |
| [366](bugs/bug-366-searches-add-to-a-full-builder.md) | searches add to the memory of a full builder | open |
| [370](bugs/bug-370-a-flood-passes-for-bundles.md) | one flooder passed for bundles | closed |
| [371](bugs/bug-371-a-removed-key-started-for-ended-items.md) | a removed key started for items that had ended | closed |
| [372](bugs/bug-372-a-deal-before-the-hole-shows.md) | a starting builder dealt before it saw its hole | closed |
| [373](bugs/bug-373-a-hostile-twin-never-voted.md) | a hostile twin never came to vote | in the lab; fixed |
| [405](bugs/bug-405-many-orphans-are-late.md) | many orphans are late, and a twin's `replicated` item can expire | closed |
| [406](bugs/bug-406-vouchers-wait-for-a-late-backlog.md) | vouchers wait for a late backlog | closed |
| [410](bugs/bug-410-unheard-relays-flood-once.md) | relays that were never heard can flood a builder | open |
| [420](bugs/bug-420-a-returning-builder-is-swamped.md) | returning relays swamp the slow builders | closed |
| [430](bugs/bug-430-a-restarted-gateway-lacks-credit.md) | a restarted gateway lacks credit | open, in whole or part |
| [431](bugs/bug-431-the-busiest-shard-is-full.md) | the busiest gateway says `pool_full` within the rating | open, in whole or part |
| [432](bugs/bug-432-a-starved-gateway-does-not-answer.md) | a starved gateway leaves requests unanswered | open |
| [433](bugs/bug-433-a-huge-first-batch-is-listed-late.md) | a huge first batch was listed 40 s late | open, in whole or part |
| [460 to 462](order.md) | links stranded items | closed |
| [463](bugs/bug-463-relays-return-during-a-deal.md) | relays that returned during a deal could lose a batch's only pieces | closed |
| [464](bugs/bug-464-a-slow-clock-hid-a-second-history.md) | a slow clock hid a second history from a new node | closed |
| [465](bugs/bug-465-a-list-of-questions-took-174-mb.md) | one request for fates took 174 MB | closed |
| [466](bugs/bug-466-the-fate-of-another-networks-item.md) | a node told the fate of another network's item | closed |
| [467](bugs/bug-467-an-untraced-transport.md) | the Go wallet said "not accepted" of an item that it had sent | closed |
| [468](bugs/bug-468-slow-subscribers-kept-dropped-events.md) | slow subscribers kept what the feed had dropped | closed |
| [469](bugs/bug-469-a-tag-matched-across-two.md) | a tag matched across two others | closed |
| [470](bugs/bug-470-a-bundle-under-a-replaced-raise.md) | a bundle under a replaced raise stopped its relay | closed |
| [475](bugs/bug-475-a-wrong-expiry-hid-an-item.md) | a wrong expiry hid an item at a builder that was catching up | closed |
| [476](bugs/bug-476-many-old-stories-at-once.md) | a relay that is asked for many old stories at once says 503 to some | closed |
| [477](bugs/bug-477-only-a-new-builder-in-reach.md) | a relay that could reach only a new builder stayed cut off, and its items expired | closed |
| [485](bugs/bug-485-replicated-before-the-builder-had-it.md) | the audit saw `replicated` before the builder had the item | closed |
| [490](bugs/bug-490-a-third-chose-a-fate.md) | over a third of the builders could choose a fate | closed |
| [491](reviews/second-review-of-fates-and-order.md) | a restart with no notices broke order | closed |
| [492](reviews/second-review-of-fates-and-order.md) | rivals that link to nothing went before vouched items | closed |
| [493](reviews/second-review-of-fates-and-order.md) | `after=` was taken with no chain | closed |
| [510](bugs/bug-510-an-old-never-was-repeated.md) | a relay repeated an old `never` of an included item | closed |
| [511](bugs/bug-511-paused-relays-owed-the-rating.md) | the outside check held paused relays to the rating | closed |
| [512](bugs/bug-94-unwitnessed-branch.md) | a relay that leaves a replaced branch refuses for seconds | open, as part of bug 94 |
| [520](bugs/bug-520-large-orphans-are-late.md) | large orphans take over six ticks to reach every builder | open |
| [530](bugs/bug-530-a-proposer-matched-twins-prints.md) | a proposer could match the prints of a twin's two segments | closed |
| [531](bugs/bug-531-a-wiped-relay-has-no-lease.md) | a wiped relay needs a quorum for `replicated` until it knows of a witnessed batch | open |
| [535](bugs/bug-535-a-logged-item-is-overtaken.md) | a logged item can be overtaken with no fault | open |
| [545](bugs/bug-545-a-gateways-load-leaps.md) | items end `unconfirmed` when a gateway's load leaps | open |
| [546](bugs/bug-546-two-missed-exports.md) | of two missed exports, only one was made up | closed |
| [560](bugs/bug-560-an-item-waits-for-one-out-of-reach.md) | a delivered item waits for an earlier one that no honest builder has | open |
| [561](bugs/bug-561-a-busy-relay-returns-late-at-a-long-tick.md) | with a tick of 3 s, a busy relay takes 12 s to return | closed |
| [562](bugs/bug-562-excess-is-unconfirmed-under-attack.md) | more requests end `unconfirmed` when a gateway restarts under attack | closed |
| [575](bugs/bug-575-a-restarted-relay-needs-a-quorum.md) | a restarted relay needs a quorum for `replicated` | closed |
| [576](bugs/bug-576-a-second-copy-of-a-lost-item.md) | a second copy of a lost batch's item stays undecided | open |
| [577](bugs/bug-577-a-copy-of-what-is-just-decided.md) | a copy of an item that is just decided can end `unconfirmed` | closed |
| [600](bugs/bug-600-a-dead-relays-backlog-expires.md) | a dead relay's replicated backlog expired beside empty blocks | closed |
| [601](bugs/bug-601-accepted-at-an-undone-seat.md) | a relay confirmed items while its own seat could be undone | closed |
| [602](bugs/bug-602-pieces-last-a-minute.md) | in a small network, pieces lasted 76 s and not eight minutes | closed |
| [603](bugs/bug-603-a-copy-gets-its-relay-banned.md) | a stray copy of a relay got the true one banned, and its items expired | closed |
| [604](bugs/bug-604-a-rival-in-no-notice.md) | a twin's item was never delivered if its rival expired, or if there was no chain | closed |
| [605](bugs/bug-605-numbers-used-twice.md) | after a read error that passed, the log's numbers were used twice | closed |
| [606](bugs/bug-606-one-bad-file.md) | one flipped bit lost the items of intact files | closed |
| [607](bugs/bug-607-a-stale-mark-signs-a-leave.md) | a relay's leave was signed on the word of a folder that it had left | closed |
| [608](bugs/bug-608-granted-and-undone.md) | `roster submit` confirmed a change that was then undone | closed |
| [609](bugs/bug-609-devnet-deletes-its-folder.md) | `devnet --dir` deleted the network in its folder | closed |
| [610](bugs/bug-610-equal-payments-are-paid-once.md) | equal payments were paid once, and each was told as included | closed |
| [611](bugs/bug-611-a-new-file-is-told-as-paid.md) | the recipes reported success for payments that they never sent | closed |
| [612](bugs/bug-612-another-networks-never.md) | wallets believed another network's `never` | closed |
| [613](bugs/bug-613-every-disk-from-a-backup.md) | the chain forked by itself when every folder was restored, or wiped | fixed in part; see bug 720 |
| [614](bugs/bug-614-a-subscriber-loses-items-with-no-gap.md) | a subscriber lost items, got no gap, and stayed with a builder that was cut off | closed |
| [615](bugs/bug-615-a-rerun-says-not-accepted.md) | one relay's rejection stopped failover, and a rerun called paid items not accepted | closed |
| [616](bugs/bug-616-a-wrong-expiry-hides-a-lost-item.md) | a wrong expiry hid an item of a lost batch | closed |
| [617](bugs/bug-617-the-follower-misses-what-is-pending.md) | `follow_pool.py` missed the items that were pending at its start | closed |
| [618](bugs/bug-618-nothing-is-taken-for-a-default.md) | a null or an empty value was taken for the default | closed |
| [619](bugs/bug-619-a-request-that-is-used-up.md) | `roster submit` said "now in force" of a change that a later one had undone | closed |
| [620](bugs/bug-620-syncz-passes-without-batches.md) | `/syncz` passed at a builder whose batch files were gone | closed |
| [621](bugs/bug-621-a-wait-for-covered-ends-undecided.md) | `wait=covered` gave a story that was neither covered nor replicated | closed |
| [622](bugs/bug-622-decided-heights-jump.md) | a stream's `decided` heights jumped before any gap | closed |
| [623](bugs/bug-623-copied-batch-called-false.md) | `verify` called a batch false that was copied as the guide advised | closed |
| [624](bugs/bug-624-pruned-batch-called-lost.md) | a pruned batch was called lost | closed |
| [625](bugs/bug-625-false-fork-alarm.md) | one read error at a start raised the alarm for a fork | closed |
| [626](bugs/bug-626-after-an-item-sent-again.md) | `after=A` was refused just after A was told as replicated | closed |
| [627](bugs/bug-627-prove-succeeds-when-stopped.md) | `prove --stdin` exited with 0 when it was stopped | closed |
| [628](bugs/bug-628-the-browsers-wallet-pays-twice.md) | the browser's wallet paid twice, told one payment's end as another's, and hung | closed |
| [629](bugs/bug-629-the-live-page-says-false-things.md) | the live page said false things after kills | closed |
| [630](bugs/bug-630-a-halt-outlasts-its-cause.md) | a halt lasted as long again after its cause was mended | closed |
| [631](bugs/bug-631-a-drained-queue-gets-a-ban.md) | when a slow line cleared, honest builders banned each other | closed |
| [632](bugs/bug-632-one-poller-stops-final.md) | one polling client kept a relay from saying `final` | closed |
| [633](bugs/bug-633-builders-keep-different-amounts.md) | relays told no old fate where builders keep different amounts | closed |
| [634](bugs/bug-634-index-dead-after-a-full-disk.md) | after a start on a full disk, a builder's index never opened | closed |
| [635](bugs/bug-635-index-folder-gone.md) | a builder never replaced an index whose folder was deleted | closed |
| [636](bugs/bug-636-a-slow-upload-gets-no-answer.md) | an upload of over 20 s got no answer | closed |
| [637](bugs/bug-637-an-expired-invoice-is-stuck.md) | the recipes could not finish what had expired | closed |
| [638](bugs/bug-638-a-long-filter-hangs.md) | a subscription with a long filter gave no event and no error | closed |
| [639](bugs/bug-639-submit-hides-the-expiry.md) | after an unknown fate, `submit` left no way to learn `never` | closed |
| [640](bugs/bug-640-a-wallet-on-a-slow-line.md) | `submit` never got through a slow line | closed |
| [641](bugs/bug-641-refused-start-marks-the-folder.md) | a start that was refused locked the old release out | closed |
| [642](bugs/bug-642-stray-file-name.md) | a stray file name kept a node from starting | closed |
| [643](bugs/bug-643-ordinary-input-is-refused.md) | ordinary input was refused, or ended in a traceback | closed |
| [644](bugs/bug-644-strangers-write-to-the-log.md) | strangers could write to the log without bound | closed |
| [645](bugs/bug-645-a-token-in-an-error.md) | an error printed the owner's token | closed |
| [646](bugs/bug-646-logged-takes-over-a-tick.md) | the p99 of `logged` is over a tick | open |
| [647](bugs/bug-647-refused-after-a-cut.md) | refusals within the rating after a cut | closed |
| [648](bugs/bug-648-a-removed-relays-items-are-judged-again.md) | other relays may refuse what a removed relay had accepted | open |
| [700](bugs/bug-700-a-busy-relay-needs-a-quorum.md) | a busy relay needs a quorum of the builders to say `replicated` | open |
| [701](bugs/bug-701-out-of-reach-twice.md) | with a slow prover and many builders, an item can miss its two blocks | closed |
| [702](bugs/bug-702-a-have-of-no-seat.md) | one builder's announcement crashed all the others | closed |
| [710](bugs/bug-710-twins-split-the-builders.md) | with no chain, a twin's item can miss the builders that had its rival | open |
| [711](bugs/bug-711-one-builder-in-reach.md) | a relay whose only link is to one builder says `unconfirmed` too often | closed |
| [712](bugs/bug-712-a-removed-relays-backlog-expires.md) | a removed relay's backlog expired, though other relays had room for it | closed |
| [713](bugs/bug-713-an-item-loses-its-link-early.md) | in a halt, an item far from its end could lose its link | closed |
| [714](bugs/bug-714-a-bundle-is-rejected-for-a-repeat.md) | a bundle was rejected for the age of an item that its relay already had | closed |
| [715](bugs/bug-715-two-chance-collisions-ban-a-peer.md) | two chance collisions of prints, however far apart, banned an honest peer | closed |
| [716](bugs/bug-716-rivals-can-share-a-version.md) | a client could make a twin's rival count as a voucher | closed |
| [717](bugs/bug-717-a-spoilt-farewell-has-no-pause.md) | a peer that spoilt its farewells was asked again in every tick | closed |
| [720](bugs/bug-720-empty-builders-and-one-witness.md) | builders on empty disks can still replace a final batch, if most relays' disks are lost too | closed |
| [721](bugs/bug-721-commands-that-spoil-files.md) | four slips in the operator's commands | closed |
| [722](bugs/bug-722-unconfirmed-while-every-key-changes.md) | requests end `unconfirmed` while every builder's key changes | open |
| [723](bugs/bug-723-backups-from-before-the-upgrade.md) | backups from before an upgrade still forked the chain | closed |
| [724](bugs/bug-724-a-backup-restored-in-place.md) | backups that were unpacked into their own folders still forked the chain | fixed in part |
| [725](bugs/bug-725-sign-takes-the-request-away.md) | `roster sign` gave the request to root, and did not sign through a link | closed |
| [726](bugs/bug-726-sign-takes-the-request-from-its-group.md) | `roster sign` took a shared request out of its group | closed |
| [727](bugs/bug-727-an-old-backup-without-its-votes.md) | backups from before an upgrade forked the chain if the operator followed the guide | closed |
| [730](bugs/bug-730-pieces-fill-the-disk.md) | pieces filled a small relay's disk, and `final` stopped for good | closed |
| [731](bugs/bug-731-an-old-release-passes-over-items.md) | the last release opened a new folder, and lost its items | closed |
| [732](bugs/bug-732-a-file-named-checkpoint.md) | a relay deleted any file whose name ended in `.checkpoint` | closed |
| [733](bugs/bug-733-syncz-misses-a-flipped-bit.md) | `/syncz` passes though a bit of a batch has flipped | open |
| [734](bugs/bug-734-a-file-is-tried-only-at-a-start.md) | a running node never tried an unreadable file of items again | closed |
| [735](bugs/bug-735-pruned-just-before-a-kill.md) | batches that were pruned just before a kill counted as missing | closed |
| [740](bugs/bug-740-an-answer-that-trickles.md) | a node that trickled its answer held a Python call for ever | closed |
| [741](bugs/bug-741-a-checker-that-exits.md) | a checker that ended its goroutine let its item in | closed |
| [742](bugs/bug-742-separate-signers-make-one-item.md) | separate signers make one item of equal payments | closed |
| [743](bugs/bug-743-a-second-tab-pays-twice.md) | a second tab of the browser's wallet paid twice | closed |
| [744](bugs/bug-744-two-lifetimes-make-one-item.md) | equal payments with different lifetimes were paid once | closed |
| [745](bugs/bug-745-a-fast-clock-pays-the-old-terms.md) | `pay_once.py` paid the wrong recipient, and said that nothing was paid | closed |
| [746](bugs/bug-746-the-builders-bench-failed.md) | `bench --builder` failed at its start | closed |
| [747](bugs/bug-747-the-page-denied-a-resent-item.md) | the live page still said "did not accept" of an included item | closed |
| [750](bugs/bug-750-a-thin-uplink-delivers-nothing.md) | a relay on a thin uplink accepted every item, and delivered none | closed |
| [751](bugs/bug-751-a-far-builder-is-never-asked.md) | no builder asked one that was over 1.2 s away | closed |
| [752](bugs/bug-752-a-far-relay-never-sends-its-log.md) | a relay that restarted on a slow line never sent its log | closed |
| [753](bugs/bug-753-a-fee-is-counted-again.md) | one fee buys room more than once | open |
| [754](bugs/bug-754-announced-and-not-found.md) | a builder denied pending items that it had announced | closed |
| [755](bugs/bug-755-roll-waits-for-nobody.md) | `roll.sh` waited for nobody if its URLs ended in a slash | closed |
| [756](bugs/bug-756-a-dead-http2-connection.md) | over HTTP/2, the Go client kept using a dead connection | closed |
| [757](bugs/bug-757-no-alert-while-nothing-is-final.md) | no alert fired while nothing became final, or a node waited for its seat | closed |
| [758](bugs/bug-758-a-forks-cure-deletes-the-chain.md) | the guide's cure for a fork deleted the only copies of the chosen chain | closed |
| [759](bugs/bug-759-items-expire-after-a-forks-cure.md) | after the cure of a fork, new items waited for a segment of the discarded chain | closed |
| [760](bugs/bug-760-a-prover-and-a-damaged-amendment.md) | a damaged amendment stopped the folds of a relay with an outside prover | closed |
| [761](bugs/bug-761-going-back-undoes-final-batches.md) | the changelog's way back from an upgrade undid final batches | closed |
| [762](bugs/bug-762-pending-while-the-prover-is-dead.md) | a relay whose prover was dead called final items pending | closed |
| [764](bugs/bug-764-a-batch-without-its-commit.md) | the API's page gave two statuses for a batch without its commit | closed |
| [765](bugs/bug-765-a-leap-past-a-needed-round.md) | a builder leapt past a round that needed its vote | closed |
| [766](bugs/bug-766-a-leap-on-the-wrong-word.md) | builders with no vote could send another to any round | closed |
| [767](bugs/bug-767-a-grown-timeout-runs-out.md) | after a long halt, a grown timeout still runs out | open |
| [768](bugs/bug-768-a-wrong-expiry-still-hid-an-item.md) | a wrong expiry still hid an item of a lost batch | closed |
| [770](bugs/bug-770-a-line-too-thin-for-one-proof.md) | items expire behind a line that is too thin for one proof | open |
| [771](bugs/bug-771-a-wavering-delay-passes-for-a-thin-line.md) | a relay took a long delay for a thin line, and refused items | closed |
| [772](bugs/bug-772-a-far-node-with-a-wrong-clock-keeps-its-items.md) | a node that restarted far away with a wrong clock passed nothing on | closed |
| [773](bugs/bug-773-a-far-relays-dispute-never-ends.md) | a dispute that had passed kept a far relay from sending its log | closed |
| [774](bugs/bug-774-repeated-stalls-pass-for-a-thin-line.md) | a relay that stalls again and again takes its line for thin | closed |
| [775](bugs/bug-775-one-builder-of-two-sets-a-far-relays-clock.md) | one builder of two or three could set a far relay's right clock | closed |
| [776](bugs/bug-776-a-guess-takes-one-builders-word.md) | a guess took one builder's wrong time, against the other peers | closed |
| [780](bugs/bug-780-a-fork-in-the-roster-raises-no-alarm.md) | a fork whose chains have different amendments raises no alarm | closed |
| [781](bugs/bug-781-replaced-pieces-fill-the-disk.md) | replaced pieces could fill a relay's disk | closed |
| [790](bugs/bug-790-a-resend-is-rejected-after-a-loss.md) | a relay rejected a resend of its own living item, whose batch was lost | closed |
| [791](bugs/bug-791-a-proxy-that-retries.md) | behind a proxy that retries, an accepted item is told as not accepted | open |
| [800](bugs/bug-800-covered-of-a-final-batch-in-a-halt.md) | relays said `covered` of a final batch if the chain halted just after it | closed |
| [801](bugs/bug-801-one-item-fails-a-call-for-fates.md) | one item that could not be told failed a whole call for fates | closed |
| [820](bugs/bug-820-most-disks-wiped-needs-an-operator.md) | after most disks are wiped, the chain waits for an operator | open |
| [821](bugs/bug-821-a-clock-set-back-in-a-commit.md) | a clock that was set back during a commit put a builder to sleep | closed |
| [822](bugs/bug-822-a-closed-connection-fails-a-check.md) | an application that closed an idle connection failed a check | closed |
| [830](bugs/bug-830-a-slow-first-beat.md) | a delay of over 3 s between builders halted the chain | closed |
| [840](bugs/bug-840-a-new-relay-waits-for-witnesses.md) | a new relay is not ready until its seat is witnessed | open |
| [841](bugs/bug-841-builders-on-thin-uplinks.md) | items are late while most builders have thin uplinks | open |
| [842](bugs/bug-842-unconfirmed-beside-empty-builders.md) | a restarted relay says `unconfirmed` while every builder is empty | open |
| [843](bugs/bug-843-thousands-of-old-stories.md) | a relay that is asked for thousands of old stories refuses most | open |
| [850](bugs/bug-850-a-failing-disk-ends-a-start.md) | a node whose disk failed as it started stayed down | closed |
| [851](bugs/bug-851-a-browser-repeats-a-request.md) | the example page said that nothing was paid, of an included item | closed |
| [852](bugs/bug-852-another-tab-has-paid.md) | a tab said that nothing was paid, of what another tab had paid | closed |
| [853](bugs/bug-853-a-second-call-says-declined.md) | Go's `SendInOrder` told items as declined that were then included | closed |
| [854](bugs/bug-854-wait-stays-with-a-cut-off-relay.md) | Go's `Wait` let an item expire at a relay that was cut off | closed |
| [855](bugs/bug-855-the-follower-goes-by-decided-batches.md) | `follow_pool.py` missed one item, and printed another twice | closed |
| [856](bugs/bug-856-a-power-cut-undoes-the-books.md) | the paying recipes paid twice after a power cut at the payer | closed |
| [857](bugs/bug-857-bulk-bundles-stay-too-large.md) | `send_bulk.py` never paid at a relay with a slow checker or a small quota | closed |
| [858](bugs/bug-858-the-rollup-declines-while-behind.md) | the example rollup declined funded payments while its ledger was behind | closed |
| [859](bugs/bug-859-a-short-first-line-hangs.md) | `prove --stdin` did not answer a first line of under three bytes | closed |
| [860](bugs/bug-860-odd-passwords-are-printed.md) | commands printed a password that had `#`, `/` or a comma | closed |
| [861](bugs/bug-861-python-holds-any-answer.md) | the Python client held an answer of any size | closed |
| [862](bugs/bug-862-a-segment-larger-than-a-block.md) | after a raise from a tiny rating, a `replicated` bundle fitted no block | closed |
| [863](bugs/bug-863-a-copy-votes-twice.md) | a builder that knew its folder for a copy signed a second vote | closed |
| [864](bugs/bug-864-a-join-deadlocks-the-chain.md) | a builder's joining could halt the chain with every node up | closed |
| [865](bugs/bug-865-a-slow-clock-vouches.md) | a slow clock made an old checkpoint pass for the operator's word | closed |
| [866](bugs/bug-866-a-fast-clock-hands-on.md) | a relay with a fast clock signed its leave while its items lived | closed |
| [867](bugs/bug-867-embed-cannot-give-up.md) | an embedded network had no way to give up on a dead node | closed |
| [868](bugs/bug-868-pieces-are-cut-for-absent-relays.md) | admitting relays made builders overwrite the only usable pieces | closed |
| [869](bugs/bug-869-a-slow-clock-blocks-an-invoice.md) | one run with a slow clock blocked an invoice for good | closed |
| [870](bugs/bug-870-the-first-clock-wins.md) | a wrong clock became the network's if it started first | closed |
| [871](bugs/bug-871-pieces-come-too-slowly.md) | with few relays, `final` fell ever further behind within the rating | closed |
| [872](bugs/bug-872-a-spammer-takes-its-neighbours-shares.md) | a spammer took the shares of the other clients in its network | closed |
| [873](bugs/bug-873-a-few-bundles-set-the-price.md) | with small bundles, the fee market refused some of the best-paying quarter | closed |
| [874](bugs/bug-874-a-wiped-relay-rejects-a-bundle.md) | a relay on an empty disk rejected a valid bundle as too large | closed |
| [875](bugs/bug-875-a-killed-browser-pays-twice.md) | the example page paid twice after its browser was killed | closed |
| [880](bugs/bug-880-a-copy-is-pending-after-its-fate.md) | a relay called a copy pending after it had told the item's fate as included | closed |
| [881](bugs/bug-881-a-resend-is-covered-in-a-halt.md) | in a halt, a resend of an item of the last final batch is answered `covered` | closed |
| [882](bugs/bug-882-a-copy-is-pending-through-a-halt.md) | a copy of an included item is pending until its own segment is settled | open |
| [885](bugs/bug-885-an-opening-takes-quadratic-time.md) | one appeal could cost a builder seconds of CPU time | closed |
| [886](bugs/bug-886-a-retired-key-meets-the-next-keys-links.md) | a retired key's segment met the links of the seat's next key | closed |
| [887](bugs/bug-887-a-retired-key-strains-the-next.md) | a retired key's backlog kept the next key from saying `replicated` | closed |
| [888](bugs/bug-888-a-revocation-undoes-a-move.md) | a revocation undid the next holder's move | closed |
| [890](bugs/bug-890-an-upgraded-folder-passes-for-a-copy.md) | a builder that started twice in an upgrade took its own folder for a copy | closed |
| [891](bugs/bug-891-a-pause-passes-for-slow-testimony.md) | a starting builder took its own pause for a thin line | closed |
| [892](bugs/bug-892-covers-push-each-other-out.md) | on a nearly full disk each cover pushed out the last | closed |
| [895](bugs/bug-895-wait-comes-back-to-a-cut-off-relay.md) | Go's `Wait` came back to the relay that was cut off | closed |
| [896](bugs/bug-896-outages-shrink-bundles-for-good.md) | after three failed tries, `send_bulk.py` could not pay a large file | closed |
| [897](bugs/bug-897-a-killed-browser-loses-a-new-key.md) | the example page lost a key that it had shown | closed |
| [898](bugs/bug-898-wrong-clocks-halt-the-chain.md) | builders that keep wrong clocks halt the chain | open |
| [900](bugs/bug-900-short-lives-hold-up-a-backlog.md) | short lives held up a backlog, and expired for it | closed |
| [901](bugs/bug-901-a-delay-hides-an-overload.md) | a delay hides an overload | closed |
| [905](bugs/bug-905-final-though-never-dealt.md) | a batch that was lost before it was dealt still became final | open |
| [906](bugs/bug-906-prompt-builders-shed.md) | prompt builders shed work while the others are delayed | open |
| [907](bugs/bug-907-no-voucher-once-decided.md) | no builder vouches again for a segment that a batch has taken | closed |
| [908](bugs/bug-908-a-search-outlasts-the-request.md) | a restarted relay's search can outlast the request | closed |
| [909](bugs/bug-909-a-queued-builder-does-not-count.md) | a builder in the exit queue counts for no item's third | closed |
| [910](bugs/bug-910-a-retired-relay-hands-on-too-soon.md) | a retired relay said that it had handed on what no builder had | closed |
| [911](bugs/bug-911-handed-on-beside-an-unread-file.md) | a relay handed on beside a file that it could not read | closed |
| [912](bugs/bug-912-verify-calls-a-replaced-batch-final.md) | `verify` called a replaced batch final | closed |
| [913](bugs/bug-913-fates-on-former-builders-word.md) | a relay told final fates on the word of builders that it had no reason to trust | closed |
| [914](bugs/bug-914-the-clock-is-borne-out-too-late.md) | a relay gave up waiting for its clock to be borne out, with time to spare | closed |
| [915](bugs/bug-915-the-first-step-has-no-pulse.md) | a loop that was stuck in its first step passed `/livez` | closed |
| [920](bugs/bug-920-a-quarter-of-a-group-made-a-deal.md) | a quarter of a group was enough to make a batch final | closed |
| [921](bugs/bug-921-lost-while-its-pieces-were-away.md) | a batch was called lost while relays with its pieces were away | closed |
| [930](bugs/bug-930-python-quotes-a-password.md) | the Python client quoted the start of a password | closed |
| [931](bugs/bug-931-a-read-only-disk-ends-a-start.md) | a node that started on a read-only disk exited | closed |
| [932](bugs/bug-932-appeals-stay-in-memory.md) | hostile relays' appeals stayed in a builder's memory with no common bound | closed |
| [933](bugs/bug-933-made-up-pieces-fill-a-builder.md) | made-up pieces can fill a builder that rebuilds a batch | open |
| [934](bugs/bug-934-strangers-pass-a-relays-memory.md) | slow strangers take a relay past its budget of memory | open |
| [937](bugs/bug-937-a-touch-passes-for-a-restore.md) | a touch or a slow write passed for a restore | closed |
| [938](bugs/bug-938-bundles-expire-in-their-turns.md) | bundles expired while their lines took turns | closed |
| [939](bugs/bug-939-a-programs-own-lock-stops-its-signer.md) | a program's own lock on its key file stopped its signer | closed |
| [940](bugs/bug-940-an-urgent-item-waits-for-a-held-segment.md) | an urgent item could wait for a segment that was held back for order | closed |
| [941](bugs/bug-941-a-second-round-before-a-voucher.md) | a gateway's vouchers took a second round while builders were hostile or down | closed |
| [942](bugs/bug-942-comparing-costs-a-starved-builder.md) | with no chain, starved builders miss a shortage's terms | open |
| [943](bugs/bug-943-an-appeal-outlasts-the-thin-line.md) | an appeal to a stopped builder keeps a line that has recovered | open |
| [950](bugs/bug-950-a-full-disk-withholds-an-ending.md) | a relay whose disk is full withholds the stories that end meanwhile | open |
| [960](bugs/bug-960-short-lives-are-taken-while-builders-lag.md) | relays took short-lived items while the builders were known to be behind | closed |
| [961](bugs/bug-961-a-try-ends-a-beats-link.md) | a try ended the link whose Beat was being heard | closed |
| [962](bugs/bug-962-a-cut-passes-for-a-lag.md) | a cut passes for a lag, and short lives are refused | open |
| [970](bugs/bug-970-a-lost-fold-outlasts-the-fault.md) | a lost fold outlasted the prover's fault | closed |
| [971](bugs/bug-971-python-leaves-an-item-stranded.md) | Python's `wait` let a stranded item expire | closed |
| [972](bugs/bug-972-the-rollup-declines-a-funded-payment.md) | the rollup declined a payment whose funding was final | closed |
| [973](bugs/bug-973-a-fast-clock-wedges-the-recipes.md) | one run with a fast clock wedged a recipe | closed |
| [974](bugs/bug-974-after-is-refused-once-a-block-has-the-item.md) | `after` was refused once a block had the earlier item | closed |
| [975](bugs/bug-975-a-usage-error-quotes-a-password.md) | a usage error quoted a password | closed |
| [976](bugs/bug-976-a-started-builder-says-undecided.md) | a builder that had just started called a final item undecided | closed |
| [977](bugs/bug-977-a-fault-that-probes-pass.md) | a lost fold outlasts a fault that probes pass | closed |
| [978](bugs/bug-978-fees-at-uneven-relays.md) | the fee market misses its bounds when one relay has half of the load | open |
| [980](bugs/bug-980-a-retired-node-exits-on-a-read-error.md) | a retired node took a file that it could not read for empty | closed |
| [981](bugs/bug-981-a-rollout-wipes-the-only-archive.md) | `roll.sh` wiped the only builder that kept old batches | closed |
| [982](bugs/bug-982-a-wiped-archive-passes-syncz.md) | a wiped archive passes `/syncz` without the batches that only it had | closed |
| [983](bugs/bug-983-an-even-fork-is-silent.md) | a fork that split the builders evenly raised no alarm, or gave no checkpoint | closed |
| [984](bugs/bug-984-one-side-of-a-fork-has-no-alarm.md) | one side of an even fork has no alarm | closed |
| [985](bugs/bug-985-a-fork-costs-the-last-decided-batches.md) | a builder deleted its last decided batches before it found a fork | closed |
| [986](bugs/bug-986-the-status-disagrees-with-readyz.md) | the status called a builder with a full disk ready | closed |
| [987](bugs/bug-987-a-writable-key-folder-launches-again.md) | making the keys' folders writable can launch a second history | closed |
| [988](bugs/bug-988-a-restart-forgets-the-checkpoint.md) | a restart without `--checkpoint` forgot it | closed |
| [989](bugs/bug-989-a-stale-roster-history.md) | `roster history` succeeded at a node that was behind | closed |
| [990](bugs/bug-990-a-relay-hands-on-in-the-wrong-folder.md) | a relay hands on in an empty or old folder | closed |
| [995](bugs/bug-995-a-slow-start-revives-an-old-word.md) | after a start with a slow clock, an old checkpoint could pass for the operator's word | closed |
| [996](bugs/bug-996-an-unready-relay-hides-a-quota.md) | a relay that was not ready kept `send_bulk.py`'s bundles too large | closed |
| [1050](bugs/bug-1050-a-blob-is-printed-as-a-payment.md) | the follower printed a blob's root as a payment | closed |
| [1051](bugs/bug-1051-an-empty-file-blocks-the-retry.md) | an interrupted `keygen` or `genesis` left an empty file | closed |
| [1052](bugs/bug-1052-ruled-out-and-then-included.md) | a relay rejected an expiry that the next batch could still include | closed |
| [1053](bugs/bug-1053-the-page-pays-twice.md) | the example page paid twice, in three ways | closed |
| [1054](bugs/bug-1054-one-client-shuts-nginx.md) | one client's bad requests made nginx refuse everybody | closed |
| [1055](bugs/bug-1055-nginx-stays-with-a-paused-relay.md) | nginx keeps a client with a relay that is paused or cut off | closed |
| [1056](bugs/bug-1056-unfinished-uploads-fill-nginx.md) | one client's unfinished uploads fill nginx | closed |
| [1057](bugs/bug-1057-the-page-stops-counting.md) | the live page counted nothing that was accepted during a halt | closed |
| [1058](bugs/bug-1058-the-gate-did-not-wait-for-its-tools.md) | the gate began its tests before their tools were installed | closed |
| [1060](bugs/bug-1060-a-pull-before-the-keys.md) | a builder that had just started dropped relays' pulls for their secrets | closed |
| [1061](bugs/bug-1061-refused-as-a-relay-turns-ready.md) | a relay can refuse new items just as it turns ready | fixed |
| [1062](bugs/bug-1062-no-voucher-after-a-missed-batch.md) | a builder that missed a batch vouches for none of the items that follow it | open |
| [1070](bugs/bug-1070-a-halt-after-the-cure-for-a-fork.md) | the steps for a fork could end in a halt | closed |
| [1085](bugs/bug-1085-the-outside-check-drains-too-early.md) | the outside check drained relays that could not hand on yet | closed |
| [1090](bugs/bug-1090-a-forked-builder-is-ready.md) | a builder that had found a fork was ready for two minutes | closed |
| [1091](bugs/bug-1091-an-even-fork-with-an-amendment.md) | an even fork raised no alarm if the shorter chain had an amendment | closed |
| [1092](bugs/bug-1092-an-idle-builder-replays-old-items.md) | an idle builder replayed old items to a subscriber that came from another | closed |
| [1093](bugs/bug-1093-an-archive-that-once-pruned.md) | an archive that had once pruned took a later loss for pruning | closed |
| [1094](bugs/bug-1094-the-follower-misses-a-sealed-payment.md) | with no chain, the follower misses a payment that was sealed during a gap | closed |
| [1130](bugs/bug-1130-first-turns-in-a-row.md) | hostile builders that are first at heights in a row keep an item out until it expires | closed |
| [1131](bugs/bug-1131-a-queued-leave-takes-batches-away.md) | a queued leave took the only copy of a batch away | closed |
| [1140](bugs/bug-1140-a-follower-begins-late.md) | a follower that started out of reach skipped payments in silence | closed |
| [1180](bugs/bug-1180-the-page-repeats-a-payment.md) | the example page paid twice for a double click on a resend | closed |
| [1200](bugs/bug-1200-a-snapshot-revives-a-word.md) | a restored snapshot made an old word count again | closed |
| [1201](bugs/bug-1201-two-tabs-sign-at-once.md) | two tabs of the example page signed one payment at once | closed |
| [1210](bugs/bug-1210-two-names-one-item.md) | equal payments that stated one nonce became one item | closed |
| [1211](bugs/bug-1211-the-call-that-pays-misreports.md) | the call that pays said "not paid", or "paid", falsely | closed |
| [1212](bugs/bug-1212-the-follower-begins-with-a-gap.md) | the follower missed payments before its stream opened | closed |
| [1220](bugs/bug-1220-pieces-leave-with-their-relays.md) | old batches were not cut again when relays left | closed |
| [1221](bugs/bug-1221-final-waits-for-each-old-batch.md) | after the builders lose their disks, `final` waits for each old batch in turn | open |
| [1240](bugs/bug-1240-a-leave-costs-every-turn.md) | a leave that was voted down cost every proposer its turn | closed |
| [1241](bugs/bug-1241-a-slow-check-is-thrown-away.md) | a slow check was thrown away, and spent the budget | closed |
| [1242](bugs/bug-1242-slow-rounds-spend-the-budget.md) | slow honest rounds spend the budget for turns | closed |
| [1290](bugs/bug-1290-a-flushed-fate-takes-back-a-story.md) | a relay told an item as included, and later as accepted | closed |
| [1291](bugs/bug-1291-a-voucher-older-than-the-relay.md) | vouchers could clear an item by what a builder knew before the relay's start | closed |
| [1310](bugs/bug-1310-a-stall-takes-the-stretched-round.md) | one stalling proposer takes the round that a slow network needs | open |
| [1330](bugs/bug-1330-own-questions-wait-in-a-flood.md) | a relay's own questions wait in a flood of fates | open |
| [1340](bugs/bug-1340-a-start-writes-the-whole-heap.md) | a builder's start sometimes wrote to its whole heap budget | closed |
| [1480](bugs/bug-1480-watchers-starve-subscribers.md) | watchers of quiet accounts starved every other subscriber | closed |
| [1500](bugs/bug-1500-a-replaced-amendment-halts-a-follower.md) | one lying upstream could halt a follower for good | closed |
| [1501](bugs/bug-1501-a-follower-is-ready-behind-the-chain.md) | a follower stayed ready while its upstream was behind the chain | closed |
| [1502](bugs/bug-1502-no-attestation-at-a-followers-follower.md) | a follower's follower served old evidence with no attestation | closed |
| [1503](bugs/bug-1503-old-batches-are-given-up.md) | a follower gave up old batches that an upstream had | closed |
| [1520](bugs/bug-1520-a-decoy-holds-a-proposer.md) | a hostile proposer could have an honest builder's turn skipped | closed |
| [1620](bugs/bug-1620-a-damaged-head-hides-a-table.md) | one flipped bit hid a whole table of ended stories | closed |
| [1640](bugs/bug-1640-a-short-burst-feeds-an-overload.md) | a short burst became a long overload | closed |
| [1641](bugs/bug-1641-resends-outlast-an-overload.md) | resends outlast an overload | open |
| [1642](bugs/bug-1642-crests-on-a-slight-overload.md) | crests on a slight overload pass 125% | open |
| [1680](bugs/bug-1680-declining-drops-the-block.md) | a builder that declined to lock again dropped the block of its older lock | closed |
| [1690](bugs/bug-1690-a-relays-column-crashes-a-builder.md) | a relay's column could crash a builder | closed |
| [1691](bugs/bug-1691-questions-about-orphans-stop-the-loop.md) | questions about orphans stopped a builder's loop | closed |
| [1692](bugs/bug-1692-a-follower-omits-a-gap.md) | a follower's stream could omit a gap | closed |
| [1693](bugs/bug-1693-a-follower-keeps-a-damaged-amendment.md) | a running follower never fetched a damaged amendment again | closed |
| [1860](bugs/bug-1860-unfinished-headers-fill-nginx.md) | one client's unfinished headers fill nginx | open |
| [1880](bugs/bug-1880-an-order-paid-twice-behind-a-balancer.md) | an order was paid twice behind a balancer | closed |
| [1881](bugs/bug-1881-a-wallet-makes-its-word-false.md) | a wallet could make its caller's word false | closed |
| [1920](bugs/bug-1920-resets-as-a-wait-ends.md) | a submission could be reset as a relay's wait for its turn ended | closed |
| [1921](bugs/bug-1921-submit-is-silent-about-a-halt.md) | `submit` did not tell of a halt once its item was accepted | closed |
| [1940](bugs/bug-1940-late-beside-withholding-builders-under-the-large-load.md) | late beside withholding builders, under the large load | no longer seen |
| [1941](bugs/bug-1941-bearers-aimed-at-a-few-builders.md) | bearers could be aimed at a few builders | closed |
| [1942](bugs/bug-1942-an-export-rebuilt-many-times.md) | a liar could have an honest export rebuilt many times at once | closed |
| [2010](bugs/bug-2010-a-backdated-block-includes-a-missed-item.md) | a backdated block could include an item that had `missed` | closed |
| [1943](bugs/bug-1943-a-simulated-call-overtakes-a-proof.md) | in the simulator, a call's proof could bunch with a link's | closed |
| [2030](bugs/bug-2030-unknown-while-old-batches-are-fetched.md) | a ready node says `unknown` while it fetches old batches | open |
| [2050](bugs/bug-2050-a-slow-start-clears-a-copy.md) | one start with a slow clock made a lone builder forget that its folder is a copy | closed |
| [2051](bugs/bug-2051-a-request-is-cut-off-as-a-wait-ends.md) | on a crowded machine, a request could be cut off as a relay's wait for its turn ended | closed |
| [2120](bugs/bug-2120-the-chain-never-resumes.md) | after a halt at full size, the chain never resumed | closed |
| [2121](bugs/bug-2121-replicated-behind-full-blocks.md) | relays said `replicated` while blocks could not keep up | closed |
| [2122](bugs/bug-2122-a-backlog-costs-honest-turns.md) | a backlog cost honest proposers their turns | closed |
| [2123](bugs/bug-2123-logged-items-expire-with-no-fault.md) | `logged` items expired at relays that stayed up | narrowed, and not shown to be fixed |
| [2124](bugs/bug-2124-a-large-bundle-never-fits.md) | a large bundle never fitted in a block | closed |
| [2140](bugs/bug-2140-a-missing-record-means-unpaid.md) | a missing record meant "not paid yet" | closed |
| [2141](bugs/bug-2141-an-empty-flag-pays-twice.md) | an empty flag paid twice, or paid nothing | closed |
| [2142](bugs/bug-2142-two-orders-share-an-item.md) | several orders were told as paid by one item | closed |
| [2143](bugs/bug-2143-one-invoice-has-two-names.md) | one invoice had two names | closed |
| [2144](bugs/bug-2144-an-error-says-nothing-was-issued.md) | Python's `pay` raised "nothing issued", and had paid | closed |
| [2145](bugs/bug-2145-a-paid-order-is-invalid.md) | a paid order was told as `invalid` | closed |
| [2146](bugs/bug-2146-the-page-pays-twice.md) | the example page paid twice, and claimed a payment of another network | closed |
| [2147](bugs/bug-2147-a-false-never.md) | one question got a final `never`, and then a final `included` | closed |
| [2148](bugs/bug-2148-go-signs-nonce-zero.md) | Go's `Prove` and `SignOrder` made one item of two payments | closed |
| [2149](bugs/bug-2149-a-renewed-checkpoint-is-final.md) | `verify` said `Final` on a renewed checkpoint | closed |
| [2150](bugs/bug-2150-one-nodes-never.md) | one node's `never` was called safe to sign again on | closed |
| [2151](bugs/bug-2151-the-last-nonce.md) | the documented way to get an account's last nonce gave an earlier one | closed |
| [2152](bugs/bug-2152-a-record-in-the-drives-cache.md) | on macOS, Python's record could be lost in a power cut | closed |
| [2153](bugs/bug-2153-one-liar-counts-twice.md) | one liar under two host names counted twice | open in part |
| [2154](bugs/bug-2154-the-zero-account-is-paid.md) | with no `--target`, the zero account was paid | closed |
| [2155](bugs/bug-2155-a-false-time-is-suggested.md) | the time that was suggested for `--unsent-until` could be false | closed |
| [2156](bugs/bug-2156-verify-passes-a-signed-batch.md) | `verify` succeeded for a batch that was only signed | closed |
| [2160](bugs/bug-2160-a-failed-read-empties-an-archive.md) | one failed read made a follower delete its only copies | closed |
| [2161](bugs/bug-2161-the-oldest-batches-come-last.md) | an archive fetched the oldest batches last, and they were pruned first | closed |
| [2162](bugs/bug-2162-young-batches-pass-for-pruned.md) | wiped builders took young batches for pruned | closed |
| [2163](bugs/bug-2163-a-follower-passes-syncz-without-a-batch.md) | a follower passed `/syncz` with batches missing or spoilt | closed |
| [2164](bugs/bug-2164-removal-through-a-follower.md) | `roster submit` at a follower removed the only builder that had some batches | closed |
| [2165](bugs/bug-2165-a-large-batch-is-never-dealt.md) | a large batch's pieces timed out together, and began again | closed |
| [2166](bugs/bug-2166-a-smaller-group-refuses-its-pieces.md) | retiring dead relays did not end a halt that had left a large batch | closed |
| [2167](bugs/bug-2167-a-late-join-is-never-dealt.md) | a join that was not dealt within 130 s stopped `final` | closed |
| [2168](bugs/bug-2168-a-new-key-cannot-reach-closed-relays.md) | a builder's new key could not deal to relays behind NAT | closed |
| [2169](bugs/bug-2169-one-deal-for-each-round-trip.md) | with blocks closer than a round trip, `final` fell ever further behind | closed |
| [2170](bugs/bug-2170-one-large-batch-stops-a-follower.md) | one large batch stopped a follower on a slow line | closed |
| [2171](bugs/bug-2171-join-through-a-follower.md) | a new key with `--join FOLLOWER` stopped `final`, or the chain | closed |
| [2172](bugs/bug-2172-every-disk-after-new-keys.md) | after builders' keys have changed, no cure survives the loss of every disk | open |
| [2173](bugs/bug-2173-renew-beside-a-follower.md) | with `--join FOLLOWER`, `--renew` names a batch that no member can reach | open |
| [2180](bugs/bug-2180-followers-vouch-for-each-other.md) | followers that name each other stay ready while cut off | open |
| [2181](bugs/bug-2181-a-follower-is-ready-too-soon.md) | a follower is ready while it catches up, or after a pause | open |
| [2182](bugs/bug-2182-an-included-story-goes-back.md) | a follower's final `included` goes back to `covered` | open |
| [2183](bugs/bug-2183-a-new-batch-is-called-pruned.md) | a follower says `pruned` of a batch that is a minute old | open |
| [2184](bugs/bug-2184-a-restarted-builder-skips-batches.md) | a restarted builder's stream skips final batches, with no gap | open |
| [2185](bugs/bug-2185-an-old-id-is-unseen.md) | by its ID alone, a pruned item is `unseen` | open |
| [2186](bugs/bug-2186-the-deposit-recipe-asks-one-node.md) | the deposit recipe passes over a deposit that its second node has | open |
| [2187](bugs/bug-2187-a-granted-request-is-called-rejected.md) | `roster submit` at a follower calls a granted request rejected | open |
| [2188](bugs/bug-2188-a-halt-is-told-wrongly.md) | a halt is blamed on the wrong nodes, and a follower drops it | open |
| [2189](bugs/bug-2189-damage-that-is-not-there.md) | a relay reports damage on a sound disk | open |
| [2190](bugs/bug-2190-an-announced-item-had-no-proof.md) | a builder announced an item, and then had no proof of it | closed |
| [2191](bugs/bug-2191-a-small-answer-takes-gigabytes.md) | a liar's small answer took gigabytes, or held `pay` for hours | closed |
| [2192](bugs/bug-2192-go-follows-redirects.md) | the Go client followed a relay's redirect | closed |
| [2193](bugs/bug-2193-a-bad-plan-stops-a-builder.md) | a mistake in a plan would stop a builder | open |
| [2194](bugs/bug-2194-a-bad-sector-stops-a-relay.md) | a bad sector stops a relay, and a stalled disk leaves requests unanswered | open |
| [2195](bugs/bug-2195-a-dead-relay-blocks-its-clients.md) | one dead relay blocked a follower's clients, and two blocked `prove --serve` | closed |
| [2196](bugs/bug-2196-old-orders-miss-their-deadline.md) | a cold wallet's orders miss their deadline | open |
| [2197](bugs/bug-2197-an-order-from-1970.md) | an order from 1970 never ended, and held up others | closed |
| [2198](bugs/bug-2198-a-long-list-is-never-paid.md) | a list of a million lines is never paid | open |
| [2199](bugs/bug-2199-payers-hang.md) | payers hung on a follower, a list, a signer or a prover | closed |
| [2200](bugs/bug-2200-streams-stay-at-a-paused-builder.md) | behind nginx, some streams never leave a paused builder | open |
| [2201](bugs/bug-2201-a-restart-reads-each-story.md) | with no chain, a busy relay is slow to restart | open |
| [2202](bugs/bug-2202-a-devnet-does-not-resume.md) | a devnet with a follower does not resume after a reboot | open |
| [2203](bugs/bug-2203-late-at-full-size.md) | at full size, answers, returns and inclusions pass their bounds | open |
| [2204](bugs/bug-2204-equivocators-delay-honest-items.md) | relays that equivocate break the six ticks at full size | open |
| [2220](bugs/bug-2220-a-reserve-took-all-the-slack.md) | the time kept for a backlog left rounds none | closed |
| [2221](bugs/bug-2221-a-proposal-repeats-the-last-block.md) | a proposal could repeat the last block's segments | closed |
| [2230](bugs/bug-2230-an-idle-relay-lets-short-lives-wait.md) | a relay that took no items let short lives wait in its backlog | closed |
| [2231](bugs/bug-2231-a-halt-is-asked-about-without-end.md) | in a halt, relays asked about their whole backlogs every two seconds | closed |
| [2232](bugs/bug-2232-a-relays-tick-grows-with-its-backlog.md) | a relay's tick grew with its backlog | closed, but for the steps that take a block |
| [2233](bugs/bug-2233-a-wait-that-has-yet-to-show.md) | short lives are accepted before a wait shows | open |
| [2240](bugs/bug-2240-two-recuts-break-off.md) | a second recut can overwrite a staged piece that a final batch needs | open |
| [2241](bugs/bug-2241-a-wiped-builder-recuts-at-once.md) | a wiped builder replaced the pieces of its newest final batches at once | closed |
| [2242](bugs/bug-2242-a-failed-deal-sends-late.md) | a deal that had failed could replace a piece of the next | closed |
| [2243](reviews/review-of-long-deals.md) | deals that had ended held unbounded memory | closed |
| [2260](bugs/bug-2260-a-halt-fills-a-relay.md) | a halt fills a relay's disk, and it stays full | open |
| [2261](bugs/bug-2261-a-burst-stops-a-relay.md) | a burst stops a relay with a small disk for minutes | open |
| [2270](bugs/bug-2270-a-suspended-node-denies-final-items.md) | a builder or follower that wakes from a suspend denies final items | open |
| [2271](bugs/bug-2271-a-fast-follower-hides-its-pool.md) | a follower with a fast clock hides its pool | open |
| [2272](bugs/bug-2272-a-woken-builder-seals-expired-items.md) | a builder that wakes from a suspend seals expired items | open |
| [2273](bugs/bug-2273-after-a-repeat.md) | `after` is refused just after a repeat was answered `replicated` | open |
| [2274](bugs/bug-2274-a-follower-drops-ratelimit.md) | through a follower, answers have no `RateLimit`, and a quota is multiplied | open |
| [2275](bugs/bug-2275-a-fast-clock-strands-an-item.md) | a relay's fast clock stranded an accepted item | closed |
| [2276](bugs/bug-2276-a-revived-item-gets-no-ending.md) | an item that is announced after a clock is set back gets no ending | open |
| [2277](bugs/bug-2277-after-and-names-from-the-future.md) | `after` is broken at a relay that had a fast clock and then lost its disk | open |
| [2280](bugs/bug-2280-a-rolling-upgrade-bans-honest-nodes.md) | a rolling upgrade within protocol 9 bans honest nodes | closed |
| [2281](bugs/bug-2281-syncz-passes-without-a-commit.md) | a builder passed `/syncz` without a batch's commit | closed |
| [2282](bugs/bug-2282-the-only-archive-leaves.md) | the only builder that kept every batch could leave, and every guard passed | closed |
| [2300](bugs/bug-2300-the-large-target-takes-no-item.md) | the large target takes no item | closed |
| [2301](bugs/bug-2301-a-devnet-never-takes-an-item.md) | a devnet with too many builders is never ready | closed |
| [2302](bugs/bug-2302-giving-up-is-a-word-for-every-launch.md) | giving up on relays is a word for every launch | closed |
| [2303](bugs/bug-2303-a-copy-brings-the-word-back.md) | a hard link brings the word for a launch back | closed |
| [2304](bugs/bug-2304-a-relays-alarm-outlasts-the-word.md) | a relay never forgets a batch that a builder once named | closed |
| [2310](bugs/bug-2310-a-recut-that-breaks-off.md) | a recut that broke off overwrote the only pieces that could rebuild final batches | closed |
| [2241](bugs/bug-2241-a-wiped-builder-recuts-at-once.md) | a wiped builder replaced the pieces of final batches at once | closed |
| [2242](bugs/bug-2242-a-failed-deal-sends-late.md) | a failed deal could replace a piece of the next | closed |
| [2243](bugs/bug-2243-dealing-holds-the-history-in-memory.md) | a wiped builder held its history in memory | closed |
| [2244](bugs/bug-2244-needless-pieces-queue-up.md) | slow relays sent a history that was already rebuilt | closed |
| [2320](bugs/bug-2320-a-pause-in-a-draft.md) | a pause in a draft halted the chain long after it ended | closed |
| [2321](bugs/bug-2321-short-lives-keep-a-bundle-out.md) | short lives kept a large bundle out | closed |
| [2322](bugs/bug-2322-a-restart-forgets-a-slow-chain.md) | a restarted relay forgets that the chain is slow | open |
| [2330](bugs/bug-2330-a-piped-list-is-paid-at-every-run.md) | a piped list was paid at every run | closed |
| [2331](bugs/bug-2331-a-mended-name-is-paid-again.md) | a mended name was paid again | closed |
| [2332](bugs/bug-2332-a-copied-key-begins-a-second-folder.md) | a copy of a new key began a second folder | closed |
| [2333](bugs/bug-2333-one-sign-command-makes-two-orders.md) | one `sign` command made two orders | closed |
| [2334](bugs/bug-2334-fate-at-builders-says-unknown.md) | `fate` at builders no longer said `never` | closed |
| [2335](bugs/bug-2335-a-paid-order-is-told-as-invalid.md) | an order that was paid was told as `invalid` | closed |
| [2336](bugs/bug-2336-one-liar-ends-a-wait.md) | one liar ended a wait | closed |
| [2337](bugs/bug-2337-two-balancers-stop-a-payment.md) | two balancers stopped one payment in ten | closed |
| [2340](bugs/bug-2340-an-older-orders-item-pays-an-equal-one.md) | an older order's item is told as paying an equal order | open |
| [2353](bugs/bug-2353-a-dripping-stream-holds-a-follower.md) | an upstream that sent bytes and no event held a follower | closed |
| [2352](bugs/bug-2352-join-through-an-older-follower.md) | a new member could not join through a follower of the last release | closed |
| [2355](bugs/bug-2355-one-reset-costs-an-archive-its-batches.md) | one broken connection cost a returning archive a batch | closed |
| [2356](bugs/bug-2356-the-newest-notice-is-never-mended.md) | a builder never mended its newest notice | closed |
| [2354](bugs/bug-2354-a-restart-hides-an-archives-loss.md) | a restart makes an archive pass `/syncz` without its oldest batches | open |
| [2350](bugs/bug-2350-giving-up-vouches-for-a-backup.md) | giving up on relays vouched for a backup | closed |
| [2351](bugs/bug-2351-a-restart-forgets-the-archive.md) | after a restart, `roster submit` removes the only builder that keeps every batch | open |
| [2360](bugs/bug-2360-retired-relays-are-out-of-reach.md) | the pieces of relays that were just retired are out of reach | open |
| [2361](bugs/bug-2361-stray-pieces-stop-final.md) | stray pieces of lost batches stop `final` | open |
| [2371](bugs/bug-2371-a-short-outage-costs-an-archive-its-batches.md) | a short outage costs a returning archive its batches | open |
| [2372](bugs/bug-2372-a-list-is-recorded-under-another-file.md) | a list is recorded under another file | open |
| [2373](bugs/bug-2373-a-restored-note-begins-a-folder.md) | a key's restored note begins a folder of records again | open |
| [2374](bugs/bug-2374-a-lying-builder-passes-for-a-relay.md) | a lying builder passes for a relay | open |
| [2375](bugs/bug-2375-one-liar-says-included.md) | one lying relay says included | open |
| [2376](bugs/bug-2376-a-mended-name-is-paid-again.md) | a mended name is paid again | open |
| [2377](bugs/bug-2377-a-paid-order-is-told-as-invalid.md) | a paid order is told as invalid | open |
| [2378](bugs/bug-2378-a-builder-asks-a-swallower-first.md) | a builder asked a hostile peer for a block before its proposer | closed |
