# The changelog up to dc2b026

It was a diary of every fix, and is kept here for that. [CHANGELOG.md](../CHANGELOG.md) has what a user would notice since.

## The corrections

Formats have changed, so start from a new genesis. Each bug's file in the journal says what its fix cost.

- A builder asks for pieces while it waits for a vacant seat or a dead builder, and no longer after (bug 225, which is still open for a liar).
- A new or wiped builder denies no older batch or item while the one that may have it is down (bug 226).
- A relay goes by a denial's `after`, so it says neither 404 nor pending of an item that may be in a lost batch, though it has yet to hear of the loss (bugs 227 and 228).
- A builder that restarts tells the others that it is surveying until it has as witnessed all that it may have served (bug 220).
- A relay that has restarted tells its builders what its disk has as witnessed, so one that has forgotten needs no founders then either (bug 214, which is still open).
- A builder that has leapt, and gets no link to its witnessed batch, raises the alarm if over a third of the builders have a witnessed rival of that (bug 185, which is still open).
- A merged copy has the ages of its expired segments, so a keeper's short lives add up too. The records in `copies/` have a new form (bug 183, which is still open for an idle keeper).
- Whoever hands items on reminds its heirs until they expire, and a removed relay also hands on its copies of relays that have seats (bug 38, which is still open).
- A builder that has forgotten what is witnessed needs no word from earlier juries, if over a tenth of the relays tell it that a later batch is (bug 214, which is still open).
- A relay's checkpoint counts how long its segments have been expired, so short lives add up (bug 183, which is still open for copies).
- A relay goes back to a builder that was cut off with it, once in ten minutes (bug 192, which is still open).
- Removed keepers and builders hand on a removed relay's items too, and a removed relay starts in order to. A bequest may have stubs (bug 38, which is still open).
- A relay takes heads for lost only once a quorum of the builders lack them (bug 141, which is still open), and keeps those that it has though its notices have holes (bug 190).
- A builder that has changed its own key reads the marks of the last, if enough relays have them (bug 134, which is still open).
- A batch is final only once relays have its mark too, which takes a round trip and a sync more (bug 26, which is still open).
- A removed relay hands two members the items that no member is known to keep (bug 38, which is still open).
- A builder on a thin line asks the others for batches in turn, once their answers have crowded each other out (bug 187, which is still open).
- Builders that join one fetch what it has only lately served (bug 200), and count batches as missing while they ask (bug 201) or a holder is slow (bug 202). No failed read leaves a replaced batch to be served (bug 203). An answer on `chain-owed` may have a ninth byte.
- A builder prunes though it restarts often (bug 204), and starts without its folder of censuses (bug 205).
- A builder takes no first lock in a round that over a third of the builders have left (bug 23, which is still open).
- A proposal that can't be fetched shows up the relays that made rivals, by its digests, on the new service `chain-stubs` (bug 57, which is still open).
- A batch that takes a builder over 45 s to send comes back in the end (bug 17, which is still open). A recount has at most four million items in memory (bug 15, likewise).
- Pieces have no secret in them, so a builder's next key rebuilds batches from those of its last (bug 134, which is still open).
- A builder that a relay refuses shows it the amendments that gave its key a seat, so relays that missed a change of every builder's key hear of it (bug 163).
- A batch that is too large for its few relays is dealt in parts, and a builder with no relay of its own deals to others', so neither is final undealt. Builders leave marks of what is witnessed, by which pieces come back with no notice above them. A frame of `deposit` has one more field (bug 26, which is still open).
- A relay forgets no story that has not ended, and one that has lost its disk finds an item whose batch was witnessed late (bug 142). An Inquiry and a story on the disk each have a new field.
- A link between builders carries many searches at once (bug 165). A relay with many open stories asks through all of its idle peers, under a new flag in an Inquiry (bug 147, which is still open).
- A builder keeps its censuses on its disk, in `chain/censuses`, which takes about a tenth more space (bug 124, which is still open).
- On Linux a submission with no `sent=` is dated by its arrival, so a relay that resumes from a stall takes the new ones (bug 103, which is still open on other systems).
- A wiped relay that has no notices says 503, and not `undecided`, of a resent item that a search has found (bug 19, which is still open).
- A relay that has started on an empty disk says so in its pledges, and a starting builder counts it only at a launch, or once every relay has answered (bug 135, which is still open).
- A relay that has leapt to a rival of its pledge does not pledge that. The alarm for a fork outlives a restart, until the operator deletes `roster/fork` at a builder, or `tip` at a relay (bug 208; bug 141 is still open).
- A relay that has lost its disk says in its pledges that it may have pledged a rival. A batch that needs it as a witness waits for every relay (bug 162, which is still open).
- A relay that lacks the notices back to its pledge fetches their heads from builders, and so refuses a rival of any age (bug 141).
- A node that is below its `--checkpoint`, or below what its disk records as witnessed, is not ready, and neither votes, pledges nor denies (bug 199).
- A relay keeps those heads however long they take to come (bug 190). A wiped relay's pledges don't show a builder that it is current (bug 191).
- Relays keep up with many blocks in a tick (bug 193). One that has leapt to a second witnessed branch keeps the evidence of its own (bug 194).
- A relay whose folder is a copy of files takes itself for one that has lost its disk, if the file system says when a folder was made (bug 135).
- A relay goes on refusing a rival after a restart (bug 159), and takes no notice for lost while it is still pulling its way down to that (bug 160).
- A relay whose disk was full is given the pieces that it refused, also in a halt (bugs 166 and 171).
- A new or wiped builder fetches the batches that were witnessed late (bug 172), counts those that an absent builder may have as missing (bug 177), and calls no item of a lost batch pending (bug 173). `verify` says when a history is only too short (bug 174).
- A builder whose prover is back catches up before it is ready (bug 178).
- An account's pool is 503 until a batch has closed the expiry of any expired item of its own, and until the first batch after a builder becomes ready (bug 179).
- A displaced twin with nothing to hand on dials only every 5 s (bug 180).
- The example rollup gives no balance until it has replayed the chain (bug 184).
- A builder that returns to another witnessed branch raises the alarm, however long that has run (bug 185). One with a full disk prunes what it has served (bug 186). A slow batch that the next block needs is not begun again and again (bug 187, which is still open).
- A builder that is back after over 130 s serves no newer batch until a quorum show no rival of its last witnessed one, or it has fetched down to that (bug 185, which is still open).
- The Go client's `Follow` hides no gap before its first event (bug 195). The example page signs no second payment after `undecided` (bug 196).
- A search during which a batch was found damaged denies nothing (bug 197). A builder that waits for its seat says 503 (bug 198). The example page pays once however long a click waits (bug 206), and `HEAD` of a stream ends with its headers (bug 207).
- Every folder is synced as it is opened, so a node whose syncs fail does not start (bug 209). A checkpoint names its network, which changes its text and the files that keep it (bug 211), and one that a node has passed doesn't keep it down (bug 210).
- The example rollup's checker holds up no chain after an outage (bug 212), and the Python wallet keeps its deadline (bug 215).
- A relay saves its stories within 6 s, whatever the tick (bug 216).
- A search tells of items below a lost batch (bug 217).
- In the OpenAPI document a segment's `tick` is a string, which may name its shard (bug 221). Nodes ignore SIGPIPE (bug 222). A seat's next key is not the last one's twin (bug 223), and can read a mark that root has left (bug 224).
- With an embedded engine, a builder deletes a vetted batch only if `Turn.Abandoned` lets it, and otherwise refuses a 17th block at one height. A `BlockID` is now made from the head's hash (bug 219).
- `tidewater roster` waits for a batch that is dated after the question, and fails if none comes (bug 229).
- With no chain, a batch is served only once it is durable (bug 188). A builder denies no unknown item while it fetches older batches (bug 189).
- A builder deletes no witnessed batch for a rival, and starts from its own branch (bug 170).
- A wiped builder fetches the last 790 s of batches, whatever `keep_batches` says (bug 125).
- One amendment removes only so many builders that every quorum has an honest one that stays (bug 127). A builder that has left says 503 for what it lacks (bug 128).
- A restarted relay passes on its application's `declined` only once it knows that it has not had the item included (bug 130). A builder whose prover checks nothing is not ready (bugs 131 and 161), and gives no batch up for that (bug 132).
- A builder prunes as it starts (bug 136), lists no pool while it may be behind the chain (bug 137), and counts the batches that it has yet to fetch as missing (bug 138). The systemd unit restarts a node that crashes (bug 139).
- A builder prunes no batch until it has been witnessed for 11 minutes, across restarts too (bug 140). `roster submit` lets no builder leave while the one that it asks lacks batches, without `--batches-lost` (bug 138).
- A relay keeps an item that expires by its clock before any checkpoint has it (bug 10), and asks another peer when a link ends with no answer (bug 164).
- A relay keeps a story for 11 minutes from when it could end (bug 142), and a verdict ends many at once (bug 147, which is still open). A restart waits for no vacant seat (bug 149).
- With a builder away, the others say that the chain has no more only while they have heard a quorum of relays in the last five ticks (bug 143).
- A pledge has a new field, `clock`, by which a builder dates it, and relays repeat theirs every two ticks (bug 143).
- Relays pledge to a builder that has left until its last vote, so its restart halts no chain (bug 213).
- The pool lists no expired item (bug 144), nor a second copy of an included one (bug 168). A seal's list is never cut short (bug 145). Evidence from a pruned batch is 404 (bug 146). A full disk fails no lookup (bug 148).
- A removed relay answers `503 removed` for stories that have not ended, and to their resends (bugs 154 and 169). A restarted one retells no final story as not final (bug 156), and calls no expired item covered (bug 157).
- `covered` events leave out expired items (bug 152). A restarted node gives no older checkpoint (bug 155), and merges overdue copies at once (bug 153).
- A builder whose address is wrong says so, dials its relays, and takes calls on the new service `standby`. `--redirect` ends a halt in which two are wrong (bug 176).
- Either of two builders dials for consensus (bug 158). The example page pays once for a double click, and the Python wallet outwaits a relay's restart (bug 151) or a builder's. The page signs again what no relay can have (bug 175).
- `roster submit` says so when the builder that it asks has been shut out (bugs 150 and 181).
- Another engine starts only once a quorum of all relays have answered (bug 122). A relay that has kept time gives a slow client its whole wait (bug 123).
- No relay's word lets builders close expiries after they restart. On Linux a builder knows by its machine's uptime how long it was down. A halt soon after an outage no longer puts `expired` off by its own length too (bug 13).
- A relay whose clock is set back puts its pending items in earlier segments (bug 13).
- When dates fall back, an empty amendment brings in the changes to the roster that a falsely dated block granted (bug 13).
- A node whose key only an unwitnessed batch has removed starts, and goes over if that was replaced (bug 94).
- Items in a segment that is void, or whose name a twin has taken, are put in a new one by their keepers or their relay (bugs 126, 38 and 39; the last two are still open). **Provers must take a new kind of part,** with a `source`.
- A relay waits until its next tick for all four keepers, before two receipts will do (bug 25, which is still open).
- A builder saves a block's notice before its amendment, so a kill between the two no longer halts the chain (bug 129).
- No amendment takes a segment off a relay's or a keeper's disk, since its batch may be replaced (bug 121).
- A search waits for one recount at most (bug 124). A large census takes a sixth of the memory (bug 15, which is still open).
- With blocks 5 or 6 ticks apart, one comes after 4 if its proposer holds an item that can't wait (bug 41, which is still open).
- Builders that decline a surrounded relay no longer keep it from the others: it tries each in turn, and each lends it a spare place (bug 118, which is still open).
- A builder's lists are 503 while relays that are away could fill a hole in its history. After that the list of batches says `incomplete`, as an account's does (bug 119).
- A relay that has lost its disk answers by the tags of lost batches: `included`, with `expiry_ms` 0, or 404. Where groups overlap, a third of one rebuild a small batch (bug 120).
- A builder gives its relays the pieces that they lack after an absence, a lost disk or its own change of key (bugs 133 and 134).
- A builder sets aside a batch that is not witnessed and has no notice anywhere, and its votes no longer push out what is aside (bug 44).
- The API takes 64 lines of headers, and a TLS handshake of 4 KiB. The port for peers takes a ClientHello of 2 KiB (bug 115), and 64 `ping` and `call-back` calls at once (bug 116).
- On Linux, a port that is flooded with dials ignores the addresses that make over 500 a second, for up to 30 s (bug 67).
- One builder can no longer keep a warned relay open or shut, nor send idle relays round the other builders (bug 40, which is still open).
- A node whose 1,024 places for copies are full merges them at once (bug 25). No peer can hold up a removed relay's `farewell` to another, or mislead a wary relay by it (bug 38).
- With one shard, builders announce a row as soon as it is closed (bug 76, which is still open).
- A relay holds new items while its running fold is overdue for want of CPU. Builders see a standing queue on their uplinks, and return to exports in turns (bug 82, which is still open).
- Under a delay, any builder that gets a censored relay's fresh segment exports it (bug 80, which is still open).
- A relay that restarts with items pending links to two builders for 8 s, and one that has doubted a censor leaves it even if their link has gone (bug 81, which is still open).
- A relay takes the proofs of every stranded peer, and not only of two (bug 75).
- A relay with a wrong clock gets through a third of the builders however slow its dials are, and the date of an old batch no longer fixes a slow clock for good (bug 87). The first few feeds of a builder can't vouch for its time (bug 13).
- `tidewater verify --heads-from BUILDER` judges a file from before a change of builders, by the heads that `GET /v1/batches/{height}/heads` serves. In Go, `Verifier.Tracing`.
- A proposer takes a segment of the last three ticks if an item in it can't wait for the next block.
- A relay's time is provisional until a third of the builders, or a batch, agree with it. Until then no hostile builder can outvote an honest one's denial, and builders can still set it. A learnt time is learnt again as it drifts.
- A builder that has batches of two branches raises the alarm only if it has not gone over within 60 ticks (bug 94).
- A builder sets no batch aside while too few others answer, keeps the notice of one that it does, and checks a batch whose notice it has lost (bug 44).
- A relay that has passed an inquiry on gives an empty answer after 40 ticks without one (bug 45).
- A relay that has gone back from a replaced branch takes only notices that hashes link to a witnessed batch, so a peer can't make it start again and again (bug 94).
- A builder's record of its votes has the block that it is locked on, so the chain goes on by itself though every consensus log is lost (bug 56).
- A busy relay in one mesh heeds its builders' warnings of an overload however much its peers show it, and one builder's denial no longer ends them (bug 40, which is still open).
- A busy origin whose news comes late and in bunches is no longer taken for dead between them (bug 84, which is still open).
- In an overload, a relay that is below the fair level lets a bunch of items wait for its credit, and no longer refuses them (bug 101, which is still open at very small ratings).
- A link's quota counts what TLS adds to its messages (bug 112), and a Have always has room for some older rows (bug 111).
- A node keeps at most 1,024 proofs for its peers' receipts, and merges them sooner beyond 256 (bug 25).
- A relay that was removed while cut off hears of that from the nodes that refuse its key, by the new service `farewell`, and says `lost` of what it had accepted (bug 38).
- The services `call-back` and `ping` carry a signed challenge, so no peer can make a relay believe in a twin. An item whose segment's name a twin has taken is `lost` (bug 39).
- A batch is final only once relays can rebuild it. A builder that lacks a batch says 503 of it and of unknown items, and `incomplete` of lists. After a loss builders end stories by the lost batches' tags; a denial has four more fields (bug 26).
- After clocks leap or all nodes restart, a block closes at most a block interval and a round more than its voters know to have passed, where a hostile proposer could close 130 s. Builders tell each other whether they vouch for their time, and a proposer goes by a quorum. A head with eight spans closes the gap between the nearest two in its own census.
- A builder stores another's batch only once the next notice names it, or over a third of the builders have it as witnessed. It answers 503 for one that it can't place (bug 44).
- A relay with no builder no longer takes its peers' word that a batch is witnessed. It asks the builders through them, and a denial now names a witnessed batch (bug 45).
- Each origin's oldest rows of a backlog are fetched early. The chain's ledger takes a third of the memory (bug 15).
- Relays dial builders one at a time while those decline their proofs (bug 95).
- A starting relay doubts no builder until one denies its time (bug 77).
- With a long tick, the waits of a node that starts among hostile peers no longer add up to over 10 s (bug 77).
- The rating counts items whatever their size. Those over 330 bytes counted for more, and were refused within it (bug 86).
- A relay that resumes from a stall no longer refuses items that don't give `sent=` (bug 103).
- A backlog is fetched from both ends. Its oldest rows came last, and could miss the last block before they expired (bug 15). A Pull's rows may now be oldest first.
- A backlog is fetched from both ends. Its oldest rows used to come last (bug 15, which is still open).
- A backlog is fetched from both ends. Its oldest rows came last, and could miss the last block before they expired (bug 15).
- A relay answers success only when other nodes have synced the item too, and otherwise `503 unconfirmed` (bug 25). There are two new messages, Keep and Receipt, and every node has a folder `copies`. Acknowledgements take about 0.7 tick, and 1.4 at p99 (bug 102).
- A relay that comes back and hears almost nobody starts at an equal share of the rating, and not at what it used to carry.
- A builder stops within a second though its prover hangs, and its loop does not wait while a damaged file is deleted (bugs 108 and 109).
- A seat's new key is not taken for an equivocator because its last was one (bug 107).
- A relay's start writes again what it can't know to be synced (bug 104), and reports damage if a full disk made it delete items before their stories were saved (bug 105).
- `embed.Config` has `Join` and `Checkpoint` (bug 106).
- A consensus log that can't be read is set aside, and read again when a block is overdue. It was written over (bug 8).
- With blocks over six ticks apart, an item must have six ticks and a block interval to live.
- A relay no longer refuses with `prover_busy` for seconds after a prover that hung has resumed (bug 66).
- A node keeps the certificates of amendments on its disk only, and no longer in memory too (bug 65).
- A relay that can't reach its own address has peers call it, and refuses items if another process with its key answers there. A failed read counts as damage only if the disk can sync a write.
- A wiped relay that starts cut off no longer says `accepted` of an item that was included meanwhile (bug 19). An unreadable page on a full disk does not stop a start (bug 33).
- A relay takes an item as in no batch only on the tagged denials of over a third of the builders, and a head in an answer only if it leads by hashes to a witnessed one. One that has just started, and lacks the tags to tell a new item from an included one, takes it and answers `undecided`. Inquiry and Verdict have new fields, a trail has a new form, and a census is sorted.
- The time up to which expiries are final follows steady clocks when the dates leap, so the chain comes back from a false date by itself. Such a head has a `leap`, with the batch's date. Dates can fall, and after every node has restarted `expired` comes later by the time that they were down. A Beat says whether a batch has agreed with the sender's clock.
- A far run ends only once the cleared time is near the dates. A third of the builders can vouch for a restarted node's time. A change to the roster brings all earlier ones into force (bug 13).
- A relay that returns with a branch that was never witnessed stops alone, and no longer halts the witnessed chain. A builder keeps a witnessed height in `chain/jury`.
- A node that has followed a branch which was replaced before it was witnessed goes over to the witnessed one by itself, and a relay keeps an item until its batch is witnessed. Only two witnessed branches stop a node. Every node keeps a witnessed checkpoint in `roster/witnessed`, and a vote is dated after the last batch (bug 94).
- A builder sets aside an unwitnessed batch of its own that nothing shows to be the chain's (bug 44). While another builder is away, it answers 503 for lists once a batch has awaited its witnesses for five ticks (bug 43).
- A relay that starts again for a replaced notice below its tip keeps that tip, and can't be made to again. One whose amendment was replaced blames no peer for the true ones (bug 94).
- A Beat says whether a builder is still surveying, and no builder denies a batch on the word of one that is (bug 43). `--checkpoint` vouches for no batch on a builder's disk (bug 44).
- Relays try other builders while the chain goes on and nothing is witnessed (bug 99).
- A block has at most 2,048 items of relays that are known to have made rivals, so that they no longer cost each height a round.
- In a large network a relay rations its dials to builders beyond its nearest two, so that a heal brings no storm of them. One that left its builder as it was being cut off goes back to it.
- A builder asks for up to 8 MiB of a backlog at once, and counts what its chain remembers against its room. A full block takes each origin's backlog oldest first. A starting node waits 6 s at most for builders, however long a tick is.
- A builder that hears most of the others late no longer takes itself for every relay's home.
- A builder carries the backlog of a cut at once, and pays for old segments apart from young ones. It holds at most 930 MB of bodies, and about 300 MB on its feeds' word. It asks other builders for cells that it has deferred.
- A block that is over five eighths full, even of copies, is followed at once.
- A relay shows segments that were never vouched for to a third of the builders. In one mesh, one that hears next to nothing from its peers takes its level from builders.
- An answer to a Pull has a segment whole where there is no room for its stub, however large.
- Each seat has a turn for a request of its own, which nobody can take; further ones are paced by tokens, of which one comes back each 15 minutes. Any could be made to wait 8 hours.
- A node that took a removed key's segment asks for the next holder's of that tick (bug 88).
- Failed rounds alone let no block be older. Its proposer dates it ahead instead, so one that is short of cores no longer throws away every draft. It sends it that much sooner, and voters wait for its time, so a long way halts no chain. `embed.Chain.Propose` takes the round.
- Each core of a node answers at most 2,000 requests a second, beside submissions. Metrics are not compressed. With no token, profiles are served only on loopback, and by address.
- `roster submit` refuses to go through a builder whose key the request ends, if another stays. A seat's folder goes to its next key.
- Genesis bounds the rating, the block interval and its names, and fixes the lengths of keys. An amendment must leave enough relays to feed over a third of the builders.
- A voucher's tag hashes both seats.
- A builder passes vouchers on as soon as all are due, and a relay with one builder that lacks them seeks another then, after a stall too. Builders stand in for a censored feed's own under a delay.
- With a long tick, an overload's debt is that of 10 s, and not of 20 ticks.
- A builder sheds feeds at every tick while its line is full, and stops exporting if it is full upwards. An item's wait for room counts from when its client sent it.
- A Beat has a flag, `stranded`, by which a relay that nobody takes proofs from asks its standbys to. A peer that has gone quiet keeps no other from being asked for a cell.
- A builder has a feed however many relays' seats are spare.
- A relay's story is final, and a checkpoint or the roster's `tip` names a batch, only once that is witnessed. A status has `unwitnessed` beside `checkpoint`, which may be absent. `tidewater checkpoint`, `roster` and `roster history` fail at a node that is not ready.
- A builder that is behind, or has not heard from a quorum for five ticks, answers 503 for lists, `latest`, pending items and whatever it lacks. The stream has a `gap` with the reason `batches`. Builders fetch the batches below a lost one.
- A batch is served, and a new or halted chain starts, only on the word of over 55% of all relays. Beats carry pledges in place of `saved`. `builder --give-up-on-relays` ends a halt for want of them.
- A builder sends a block that a quorum prevoted for to the next proposer, on the service `chain-endorsement`, so that one builder's lock fails no further turns.
- A lost batch costs no item that was not in it. Each settled row has an 8-byte tag for every item that it includes, relays keep 130 s of notices on disk in `tip/recent`, and builders fetch them back. A head has a `bar` beside its loss, and `lost_until` is set only if the tags are lost too.
- A bar lasts only until the tags turn up. Under one, a settled row ends with the origins whose segments are deferred and still carried, and a barred item gets 503 `not_ready`, where it got 422. A relay that keeps up pulls notices oldest first.
- Where a builder would have under 16 relays, groups overlap, and a relay keeps each builder's pieces in a folder of its own under `pieces` (bug 26).
- Recent batches outlive every builder's disk. Each builder deals them, erasure-coded, to its group of relays on the service `deposit`, and a relay keeps up to 64 MB of pieces in the folder `pieces`. A relay that was away is dealt what it missed.
- A builder checks each notice that it fetches by the head above it, and neither another builder nor some relays can keep it from an honest relay's tags by stalling.
- Builders give up no batch that keeps arriving, for up to 45 s, and one that catches up fetches many heights at once.
- A relay says `undecided`, and no longer `covered` and 200, of an item that the chain has settled without including it.
- A relay that finds another process with its key at its address in the roster refuses items.
- A relay that hears late that its key has left says `lost` of the items that it accepted meanwhile.
- A relay's key signs its leave or its new key only once all that it accepted is included or has expired. SIGUSR1 has it refuse new items meanwhile.
- The items of a builder's own batch that could not be stored are sealed again.
- A sector that can't be read is damage like any other: the node reports it, and starts with the rest. A disk that reads nothing at all is not.
- A restarted relay that is sent an item which its notices show as included answers `included` or 503, and not `accepted`.
- A builder's `chain/consensus` has a file for each of the last 32 heights, with only what consensus took. A builder whose log can't be written says so, and resumes by itself.
- Builders that kept running agree that a batch is lost, with no restart.
- Builders refuse a block that is not in its one encoding, a settlement with over 512 rows in a shard, and a consensus message over 68 KiB. Pings, gossip, testimony and the passing on of requests are within budgets.
- Builders answer inquiries from their batches, and keep those for 790 s at least. A relay that has restarted has a builder search them before it tells an old story or says 404, and answers 503 until one has. An Inquiry has a new first field, and a Verdict a trail of heads for answers that former builders signed.
- `expired` means never included, and is always final. An item that is past its expiry is `undecided` until the chain's verdict, and for good where there is no chain. Submitting one gets `expires_too_soon`, unless its story has ended as `expired`.
- `verify` takes its question from its flags. On a network with a chain, a file with no commit needs `--proof-only`; evidence needs `--item`, which takes one ID each time; `--height` names the batch. In Go, `Verifier.Batch` needs a commit, `Sealed` checks a proof alone, and `Inclusion` takes the item's ID.
- The audit and conformance allow at most 20 ticks for the turns that are lost at one height.
- A request to change the roster is verified once, as it is queued, and keeps only the signatures that give it force. One that no block could hold is refused.
- Builders propose in an order that is drawn for each height from their seats, and no longer in that of their keys. The turn of one that is down lengthens no later round.
- `conformance/run` picks an honest link between relays for its forgeries, where it could pick one that the checks leave out.
- No clock deletes an accepted item or a story: they stay on the disk for their longest lives, by the steady clock. The checkpoint has the names that a relay has signed.
- A Beat has the `lead` of the sender's wall clock, and nodes follow a jump that the whole network's wall clocks have made.
- A relay learns a time only from a third of the builders, nobody learns one over a slow link, and a learnt time can be unlearnt.
- After an outage of over 130 s in which every builder restarted, the chain resumes with the first item, and makes no empty block for up to 10 minutes before that.
- A node whose clock is set back proves and offers its set again. Meanwhile a builder answers 503, not 404, for the proof of a covered item.
- A builder whose clock is behind its own last batch refuses to seal until that time comes, or for 120 s.
- In a network of one builder, a starting relay whose clock that builder denies learns the time from it, whatever its peers say.

## The second design

It shares no network and no data folder with the first version. Start from a new genesis.

**Added**

- A block has an order, which is final with it: by fee and nonce, or as its builder's own software says. That software can also refuse a relay's items. See `--app-socket`, `verify --list` and [docs/adopting.md](../docs/adopting.md).
- Package `embed` runs a node in another program, with its own engine (`genesis --engine`) and prover. [examples/rollup](../examples/rollup) is a chain that does so.
- `prove --serve` proves what a wallet has signed itself. The browser's wallet keeps its own key.
- With shards, each builder exports its feeds' new segments to all the others under one proof, and shards tick in turn. A relay hears through vouchers whether its builder does, and leaves one that doesn't.
- A builder's status says `not voting` while it fetches the batches that its votes depend on.
- Each identity has one budget of work at a node. A builder that is short of time takes on less, and comes back by itself.
- Relays pass on their builders' terms, so no one builder can shut or open its feeds.
- A relay that has no room for an item holds it for up to 1.25 s before it refuses. A want of credit is `no_credit`, no longer `relay_busy`.
- A relay whose items wait for credit borrows it from its builders, in one round trip. The messages are Ask and Loan.
- `POST /v1/items?sent=` lets a relay that resumes from a stall tell a new submission from those that sat through it.
- Each member has a `dial_key` in the roster, and a quota of handshakes at each node. A dial beyond it waits, and costs no key exchange. A peer that sends more than an honest one could is read more slowly.
- Shards and standby peers: `genesis --shards`, `--fan-in`. For thin lines, `--uplink-mbit`.
- Members can join, leave, move and change keys: `tidewater roster`.
- Checkpoints and a trusting period: `tidewater checkpoint`, `--checkpoint`, `genesis --trusting-period`. `verify` says "Final" only with a checkpoint.
- A prover in another process (`--prover-socket`), and a check of one (`tidewater prover check`).
- Evidence of inclusion and final batches, which `tidewater verify` checks offline.
- In the API: `/v1/genesis`, `?wait=`, an item's stream, lookups by ID, sender and recipient, batches as JSON, other origins' pages, and TLS.
- `run --simulate --measured F` prices a builder's steps by their real CPU time. `run --until` makes a short heat. Reports and metrics show each loop's load and longest step.
- `run --profiles DIR` keeps builders' CPU profiles, `bench --binary` measures another build, and `.ci/run build` stamps the commit.
- A banned node is told why and until when, and says so in its status, log and metrics.
- `tidewater help`; `/livez` at a node that waits to be admitted; short IDs in the page's search; four builders in the default devnet.
- `keygen sender`, `submit --timeout` and `--version`.
- On the devnet's page: search, pending items, and killing and restarting nodes.
- `forks --hostile`, with builders that propose wrong blocks, equivocate or run as twins. `builder --give-up-on`, to end a halt for want of one builder's answer.
- In scenarios: hostile builders, and the kinds `amplify` and `propose`.
- A Dockerfile, a compose network with Prometheus and Grafana, and archives for Linux and macOS.

**Changed**

- Peers are asked for their rivals together, so equivocators no longer fill a builder's loop in one mesh.
- Relays admit items by credit, and refuse what they have too little CPU or bandwidth to deliver. A flooder's excess is deferred, not dropped.
- Builders fill each other's gaps, so a few hostile relays can't hide an item from one.
- A builder hashes each body once, and asks for huge pages. The unit sets a timer slack. `bench --builder` has two cores, and so makes exports. `--details` traces the slowest items.
- A builder whose API is not on loopback needs a token to seal.
- The audit is stricter, and the simulator models busy machines. [One table](../docs/concessions.md) has all that it concedes. It also fails a chain that stands still, a builder that is unready with no excuse, and a node that skips its prover.

**Fixed**

- One hostile relay could halt the chain, by giving each proposer large segments that no voter had.
- Hostile feeds could keep a restarted node from being ready, fill its memory meanwhile, or use up honest relays' credit there with expired segments. Hostile peers could have a relay banned by an honest one.
- A steady delay made builders shed until they served no patches. A builder that was short of time could wait on one other for ever.
- A few hostile builders could set the clocks of honest ones that restarted together, or dispute that of one that was cut off.
- A node is not ready after 3 s of hearing nobody, where it was 1.2 s. A relay with an old disk could call `lost` an item that it had accepted since.
- A network's only builder stopped the chain while every relay was down. Hostile builders could keep a relay from dialling honest ones.
- A request to change the roster could be granted twice, voided by its target, or carry a validator key that its signers never saw. New keys now sign too, and `roster review` shows every field.
- `genesis` could give `relay10.json` the seat `relay2`. It goes by the names, and prints who got which seat.
- One hostile builder could finalize a batch that nobody could decode, or name another as its sealer.
- A builder could make another do any amount of work, or keep it waiting for ever. One with a full disk now says so.
- A batch that every builder had lost halted the chain for good. The chain now goes on, and says what it lost.
- A node that was started on another seat's folder spoiled it, and was banned. It now refuses.
- A relay with a full or hung disk said that it was ready, and one on an old disk that it had lost no items.
- A past quorum of builders could rewrite the roster of nodes that were up to date, prove segments in any relay's name, and make `verify` call a forged batch final.
- A relay could sign its own leave while it ran, and then accept items that were never included. `roster sign` now needs its folder.
- SIGHUP killed a builder.
- A builder could serve a batch as final that was then replaced, if builders lost their disks before any relay had heard of it. It now waits until relays have saved the notice. The stream has a `decided` event for the time between.
- One hostile builder that doled out lost batches could keep the chain halted.
- After a lost batch, relays accepted items that the chain would never include, and called some `lost` after a restart.
- Builders restored from old disks could finalize a second batch at a height.
- A relay with a damaged disk could lose accepted items without saying so.
- One hostile relay could hold up builders, or have the network accept far more than its rating; three could empty the blocks.
- Floods of connections, or of one replayed item, could shut out honest clients and peers.

## The first version: e85e5e5

One mesh of relays, builders that finalize batches with CometBFT, the HTTP API, the devnet, and the lab with its simulator and audit.
