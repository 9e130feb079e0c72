# Journal

One file for each decision: the problem, the options with their numbers, the choice, and what we got wrong on the way.
Each bug has a file in [bugs/](bugs), and each review of code or tests has one in [reviews/](reviews). [results/](results) has the reports of trials, and the patches that were not kept.
Figures and packages' names are as they were when the decision was made; [docs/performance.md](../docs/performance.md) has the current figures.

## Decisions: the shape

| | the question |
| --- | --- |
| [second-design](second-design.md) | How can the promises hold by construction, and a relay cost a fifth as much? |
| [seam](seam.md) | How are the mempool and finality kept apart? |
| [set-commitment](set-commitment.md) | How can a proof speak of 200,000 items in 40 bytes, and a link in 16 KB? |
| [shards](shards.md), [thin-lines](thin-lines.md) | How many shards and inputs, and will a home line do? |
| [tick](tick.md) | With one proof a tick, how soon can an item reach every builder? *Superseded in part by [aligning](aligning.md), which sets the phases where builders have the cores.* |
| [formats](formats.md) | Which folders does a node open? |
| [upgrades](upgrades.md) | Does an upgrade under load keep every item, and do the last release's clients still work? |
| [libraries](libraries.md) | Are the linked libraries as quick as our own buckets, cache and calls? |
| [ordering](ordering.md) | How can an operator's software order a block and refuse an item, at no cost to those who have none? |
| [embedding](embedding.md) | How little must be public for another chain to bring its own engine? |

## Decisions: provers

| | the question |
| --- | --- |
| [stand-in](stand-in.md) | What does the model prover check, and does it cost what it should? |
| [slow-provers](slow-provers.md) | How slow a prover can the design live with, and would another shape do better? |
| [real-provers](real-provers.md) | What stood in a real prover's way, and what can the network do with the best published one? |
| [leanvm](leanvm.md) | Can the full load run on a published prover's timings? |

## Decisions: taking items in

| | the question |
| --- | --- |
| [admission-hears-from-the-chain](admission-hears-from-the-chain.md) | When must a relay refuse, so that it accepts only what a block can include? |
| [one-identity](one-identity.md) | How does a payment find its own record, however it is asked for? |
| [log](log.md), [acknowledgement](acknowledgement.md) | What goes on disk before a client is answered? |
| [two-acknowledgements](two-acknowledgements.md), [voucher-routes](voucher-routes.md) | What is a client told, and how does the builders' word reach its relay in time? *The vouchers' schedule is superseded by [closing-the-gap](closing-the-gap.md).* |
| [admission](admission.md) | How do 4,000 relays agree on what to refuse, and what about those that won't? *Superseded by [credit](credit.md).* |
| [credit](credit.md) | Can one rule do that against liars, in waves and in shards, and give nothing up? |
| [waiting](waiting.md) | Why did healthy relays refuse, what does a short wait buy, and whose word sets a relay's terms? |
| [asking](asking.md) | What does a round trip to a builder buy, and why do small ratings still pass 125%? |
| [refusing-by-delivery](refusing-by-delivery.md) | How does a relay know that the builders can't take more, when one of them may lie? |
| [telling-a-halt-from-a-cut](telling-a-halt-from-a-cut.md) | When should a wallet stay with a relay that says `unconfirmed`? |
| [clients](clients.md) | How does a searcher get every body, and a sender keep its order through a balancer? |
| [paying](paying.md) | How does one call pay exactly once through halts, kills and liars? |
| [orders](orders.md) | How does one signature pay at most once in 7 days, whatever happens to its records, and how do wallets take any prover? |
| [bundles](bundles.md) | How can a client send many items under one proof, and who lends the credit for them? |
| [an-overloaded-gateway](an-overloaded-gateway.md) | Why did a relay that was offered too much accept nothing? |
| [sparing-the-log](sparing-the-log.md) | Must a gateway write 128 KB for each item? |
| [ended-stories](ended-stories.md) | Where does a busy relay keep the stories of the last 11 minutes? |
| [a-gateways-stalls](a-gateways-stalls.md) | Why did a gateway stall, and take 3 s to restart? |
| [stripes](stripes.md) | Must a gateway's builder send each body 39 times? |
| [gateways](gateways.md), [the-ceiling](the-ceiling.md) | How much can one relay take, and what does that cost against floods? |
| [large-on-real-machines](large-on-real-machines.md), [sifts](sifts.md) | What breaks at 100,000 items a second, and when a gateway restarts? |
| [damage](damage.md) | How does a relay know what its disk has lost, and what does it tell clients? |
| [failures](failures.md) | What if the prover fails, the clock can't be confirmed, or a key is run twice? |
| [the-host](the-host.md), [proxies-and-customers](proxies-and-customers.md), [finding-the-slow-node](finding-the-slow-node.md) | How does a node fit where it is deployed, and say what is wrong? |
| [links](links.md), [api](api.md), [edges](edges.md) | How are peers and clients kept from hurting a node? |
| [dials](dials.md) | How can a node bound what dials cost, when it takes a handshake to know who is dialling? |
| [baseline](baseline.md), [relay-cost](relay-cost.md) | What does one relay cost, and where did that go? |
| [timing-at-8bbc3ab](timing-at-8bbc3ab.md) | How does that commit compare with 5d0383a8, the baseline, GossipSub and CometBFT, on a quiet machine? |

## Decisions: reaching the builders

| | the question |
| --- | --- |
| [exports](exports.md) | How can items cross between builders in a tick, on a loop that nobody can fill? |
| [aligning](aligning.md) | How can a relay's proof land just before its builder's export? *Its times are superseded by [short-critical-path](short-critical-path.md).* |
| [latecomers](latecomers.md) | What can a proof that misses the cut be spared, and how short can an export's folds be? |
| [leaving-a-slow-builder](leaving-a-slow-builder.md) | How can feeds leave a slow builder, with no gap and nothing for a liar to steer? |
| [a-gentle-return](a-gentle-return.md) | What does it cost the others when a third of the nodes come back at once, and how is that cut and spread? |
| [one-second-on-real-machines](one-second-on-real-machines.md), [full-size-third-time](full-size-third-time.md), [full-size-fourth-time](full-size-fourth-time.md) | Does the aligned schedule meet a p99 of one second at full size, on real machines? |
| [a-place-in-the-fan-in](a-place-in-the-fan-in.md) | Why did relays beside robbed ones pass their bound of bytes, and does a gentle deal pay? |
| [a-budget-for-bytes](a-budget-for-bytes.md) | What do the relays that pass their bounds on bytes take in and send, and how do they make up for it? |
| [a-relays-slack](a-relays-slack.md) | How can a relay keep its bound on cores on quiet machines, and should one late beat hold back a proof? |
| [a-second-way](a-second-way.md) | Why do a hostile builder's feeds wait so long for the mesh, and what gives them margin? |
| [a-robbed-builders-pairs](a-robbed-builders-pairs.md) | What should a builder give up before it reads exports late? Do cumulative exports help? |
| [worst-pairs](worst-pairs.md) | What makes the latest pairs under attack, and what gives them slack? |
| [short-critical-path](short-critical-path.md) | Where does the rest of the wait go on real machines, and what cuts it? |
| [rides](rides.md) | How can a builder fold a third less, and why did slow ones collapse under attack? *Superseded by [aligning](aligning.md) where builders have the cores.* |
| [loop](loop.md) | What fills a builder's loop under attack, and which test keeps each of its old faults mended? |
| [one-mesh](one-mesh.md) | Why did builders in one mesh fall behind, when those of sixteen did not? |
| [overheads](overheads.md) | What do builders and relays spend outside the protocol, and what stalls them? |
| [vouchers](vouchers.md) | How does a relay know that its one builder passed its items on? *Superseded in part by [voucher-routes](voucher-routes.md), and on leaving a builder by [repair-budget](repair-budget.md).* |
| [secrets](secrets.md) | How do 4,000 relays and 40 builders share post-quantum secrets, with no new genesis? |
| [replicas](replicas.md) | Where is the second copy of a pending item? This supersedes the relays' copies of bug 25. |
| [orphans](orphans.md) | Who gets a removed or duplicated relay's items included? |
| [removed-keys](removed-keys.md) | What may a key do once it has left the roster? |
| [order](order.md) | How do one relay's items stay in order, whoever proposes? |
| [fees](fees.md) | How does paying more get an item in? |
| [allowances](allowances.md) | What keeps hostile rivals from crowding those items out? |
| [spent allowances](spent-allowances.md) | Can a vouched item get by with no allowance? |
| [vouching for a quorum](vouching-for-a-quorum.md) | What would it take for `replicated` to need no allowance? |
| [proofs in calls](proofs-in-calls.md), [bequests in turns](bequests-in-turns.md) | How do bequests and exports share one proof a tick? |
| [heirs](heirs.md) | Can other relays do that? *Superseded by [orphans](orphans.md).* |
| [repair](repair.md) | How does the overlay stay short while peers die? |
| [repair-budget](repair-budget.md), [slow-disks](slow-disks.md), [full-lines](full-lines.md) | How is lateness kept from making work? |
| [real-lines](real-lines.md) | Do six ticks hold on lines that lose packets, and by which transport? |
| [slow-start](slow-start.md) | What does TCP do to a link that is silent between proofs? |

## Decisions: finality

| | the question |
| --- | --- |
| [chain](chain.md) | How does a relay know that an item is included? |
| [votes](votes.md) | What must a builder check before it votes, and what can a hostile one do with its own vote? |
| [sharded-notices](sharded-notices.md) | How little of a block can a relay in a shard get by with? |
| [one-question](one-question.md) | How does a relay learn whether an item is new, with no searches? |
| [followers](followers.md) | How can anybody run a node that no upstream can deceive, and how do 10,000 readers cost it two or three cores? |
| [fates](fates.md), [one-index](one-index.md) | How does any node tell any item's fate, and a builder find it as fast at any height? |
| [evidence](evidence.md), [lookups](lookups.md) | How does a client check an inclusion, and find an item among 200 million? |
| [answers-that-say-what-is-known](answers-that-say-what-is-known.md) | When may a node say 404, `included` or `expired`? |
| [time-to-final](time-to-final.md) | Where did the seconds between an item and `final` go, and what is the floor of each stage? |
| [final-without-a-checkpoint](final-without-a-checkpoint.md) | How soon after the builders can a relay say `final`? |
| [restored-builders](restored-builders.md) | How can builders that have forgotten their votes be kept from forking the chain? |
| [heads](heads.md), [forgetting](forgetting.md) | Which batches may a builder serve, and when does a node that lost its disk count again? |
| [fetching-ahead](fetching-ahead.md) | How does a wiped builder get its older batches at the speed of its line? |
| [lost-batches](lost-batches.md) | How can the chain go on without a batch, and include nothing twice? *Its barring of items is superseded by [the tags of bug 18](bugs/bug-18-a-lost-batch-bars-other-items.md).* |
| [pieces-in-turns](pieces-in-turns.md) | How few builders need store each batch at relays? Withdrawn: the fault model needs all. |
| [long-deals](long-deals.md) | How does a large batch get to relays over a thin line, with no place for a relay that drips? |
| [a-turn-and-its-block](a-turn-and-its-block.md) | How can an honest turn succeed, whatever is waiting, and a backlog still drain quickly? |
| [a-budget-for-turns](a-budget-for-turns.md) | How can hostile proposers' turns be kept short, and a slow network still get its time? |
| [a-starved-proposer](a-starved-proposer.md) | What does the turn of a builder that is short of time cost, and how can it be made cheap? |
| [a-streak-of-turns](a-streak-of-turns.md) | How can a minority's blocks be kept from outlasting an item, and a dead builder's turn be made cheap? |
| [syncs-in-a-row](syncs-in-a-row.md) | How many syncs must a block wait for? |
| [the-chain-keeps-up](the-chain-keeps-up.md) | Can the chain take 100,000 items a second? |
| [membership](membership.md) | How can members come and go, when a proof must say whose column it is and verify offline? |
| [attestations](attestations.md) | What shows offline that a batch was not replaced? |
| [the-operators-word](the-operators-word.md) | How does an operator vouch for one loss and no other, and what tells a launch from a loss? |
| [light-client](light-client.md) | What can nodes and wallets believe, when builders who have left can sign anything? |
| [former-builders](former-builders.md) | When may a relay rely on a third of the builders, if some may have left? |
| [raising-the-rating](raising-the-rating.md) | Which limits can a live network raise, and how do nodes agree on when? |
| [the-fault-model](the-fault-model.md) | Why can no design move the fault model's edges, and what do other systems do there? |
| [operators](operators.md) | What if an operator swaps two folders, a disk fills, or whoever drafts a request cheats? |

## Decisions: testing

| | the question |
| --- | --- |
| [audit](audit.md), [lab](lab.md), [simulator](simulator.md), [soak](soak.md) | How do we know that the promises hold? |
| [gate](gate.md), [failing-by-chance](failing-by-chance.md), [narrow-marks](narrow-marks.md), [cheaper-tests](cheaper-tests.md), [simulator-prices](simulator-prices.md) | Which tests can't fail by chance, and what should a simulated machine cost? |
| [untraced](untraced.md) | Which failures has nobody traced to a bug? |
| [outside-check](outside-check.md) | How are power cuts, hostile peers and wrong clocks played from outside, and what did they find? |
| [measured-steps](measured-steps.md) | Can the simulator see a builder's loop fill, as real machines did? |
| [invariant-tests](invariant-tests.md) | Does each part keep its invariant against a peer that tries to break it? |
| [seeing-why-items-are-late](seeing-why-items-are-late.md) | Can an operator see why items are late, and does what ships run where it is deployed? |

## Bugs and attacks

| | the question |
| --- | --- |
| [bugs-by-number](bugs-by-number.md), [suspicions](suspicions.md), [cost-of-corrections](cost-of-corrections.md) | How did each bug show, what caused it, and what did its fix cost? The first indexes the files `bug-*.md`. |
| bugs [230](bugs/bug-230-far-from-every-builder.md), [365](bugs/bug-365-each-search-read-a-whole-batch.md) and [366](bugs/bug-366-searches-add-to-a-full-builder.md) | Why did a far relay get no vouchers, and what do searches cost a builder? |
| [bugs](bugs.md) | What did the first tests find, before bugs had numbers? |
| [third-search](third-search.md) | What did random scenarios find after the builder's redesign? |
| [fourth-search](fourth-search.md) | Why did the last random scenarios fail, and which still do? |
| [fifth-search](fifth-search.md) | Why did 30 of 10,000 new seeds fail? |
| [sixth-search](sixth-search.md) | Why did 13 of 5,436 new seeds fail? |
| [attacks](attacks.md) | What would a clever tenth of the relays do, and which scenarios show it? |
| [hostile-builders](hostile-builders.md) | What would a third of the builders do, and what is the dearest thing that a relay may legally send? |
| [siege](siege.md) | Can anybody fill a builder's loop or memory, keep it waiting, or halt the chain with honest blocks? |
| [builders-under-siege](builders-under-siege.md) | What do hostile relays make a builder spend at full size? |
| [hoarded-segments](hoarded-segments.md) | What must voters fetch from a proposer under attack, and how is it kept small? |
| [starved-machines](starved-machines.md) | What does a machine that loses half of its time give up first, and why is `sharded` still worse than ca3703d? |

## Measurements

| | the question |
| --- | --- |
| [recovery-at-full-size](recovery-at-full-size.md) | Does the chain come back from a halt or a cut on 160 machines, and how soon? |
| [real-machines](real-machines.md) | What happened on 1,024 real cores? |
| [collapse](collapse.md), [real-machines-again](real-machines-again.md), [the-gap-to-ca3703d](the-gap-to-ca3703d.md), [closing-the-gap](closing-the-gap.md) | Why did `sharded` fail at full size after the corrections, and how far is it mended? |
| [gossipsub](gossipsub.md), [the-race-with-bundles](the-race-with-bundles.md) | What would the usual alternative carry? |
| [earlier-figures](earlier-figures.md) | What did the first version measure, and what was never backed by a report? |
| [prompt-refusal](prompt-refusal.md) | How can a starved relay answer in time, and refuse at once what it can't deliver? |
| [folds-on-robbed-machines](folds-on-robbed-machines.md) | How can a relay's items make their builder's export when the host steals its cores? |
| [robbed-relays](robbed-relays.md) | How can a relay know that its host steals its cores before a load shows it? |
| [second-tries](second-tries.md) | Why did a second try out of a robbed machine take seconds, and do its relays refuse too much? |
| [quiet-mesh](quiet-mesh.md) | Can relays send each other fewer proofs while all is well, and still keep every bound under attack? |
| [a-block-once](a-block-once.md) | How can a block and its votes reach each builder once, and not 40 times? |
| [a-cheap-block](a-cheap-block.md) | How can a builder vet and apply a block without taking the cores that its folds need, or fetching what it nearly has? |
| [the-long-tier-in-parts](the-long-tier-in-parts.md) | What had rotted in the long tier, and what did it find, after 700 commits without a run? |
| [checks-at-3ba6743](checks-at-3ba6743.md) | Did the fixes of the losses cost the main job anything, and was an announced item really lost? |
| [where-the-time-goes](where-the-time-goes.md) | Which hop loses a tick around each block, and how little time could each phase take? |
| [a-relays-machine](a-relays-machine.md) | What takes the time of a rented machine with 33 relays, and why do threads wait beside idle cores? |
| [full-size-passes](full-size-passes.md) | What do the cures of the two tails give at full size on real machines? |
| [faults-at-full-size](faults-at-full-size.md) | Do faults and hostile nodes cost a promise at full size on real machines? |
| [a halt among hostile builders](a-halt-among-hostile-builders.md) | Why did the chain stand for 52 s at full size? |
| [the-last-real-runs](the-last-real-runs.md) | What does full size give with the frozen protocol? |
| [figures-at-77616a83](figures-at-77616a83.md) | What did the page of figures list before it was cut? |
| [the-last-checks](the-last-checks.md) | What did the long tier, new seeds, the soak and upgrades show after the last change? |
| [closed-ports](closed-ports.md) | How does a relay behind NAT keep pieces, and how are dead connections found? |
| [spare-seats](spare-seats.md) | What do vacant seats cost? |
| [what-bounds-a-followers-reads](what-bounds-a-followers-reads.md) | Why did a follower fall behind its readers with cores to spare? |
| [long-runs-on-quiet-machines](long-runs-on-quiet-machines.md) | Do a gateway and a follower keep their bounds on machines of their own, and through real power cuts? |
| [what-a-wake-costs](what-a-wake-costs.md) | Why did a relay sleep 435 times a second, and can a fold give way without holding up its process? |
| [runs-to-dc2b026](runs-to-dc2b026.md), [past-runs](past-runs.md), [known-issues-at-dc2b026](known-issues-at-dc2b026.md), [changes-to-dc2b026](changes-to-dc2b026.md) | What did the documents once list? |
| [checks-at-8bbc3ab](checks-at-8bbc3ab.md) | Do the checks from outside still hold after the last fix? |
| [checks-at-77616a8](checks-at-77616a8.md) | Do the new parts keep their promises when seen from outside, also under real power cuts and wrong clocks? |
| [checks-at-1ab9455](checks-at-1ab9455.md) | What did the last independent tests find, and why did the gate fail by chance? |
| [checks-at-d87160f](checks-at-d87160f.md) | What did three more independent tests find, and what did the fixes from 910 up cost? |
| [checks-at-2a9c06a](checks-at-2a9c06a.md) | Why did two steps of the long tier fail, and what did three independent tests find? |
| [checks-at-37165cf](checks-at-37165cf.md) | What did the fixes of the bugs from 600 up cost the main job, and what is not traced? |
| [checks-at-8a60a6c](checks-at-8a60a6c.md) | What did new seeds, a soak and the two tiers show after the last change? |

## Reviews

| | the question |
| --- | --- |
| [review-of-kept-batches](reviews/review-of-kept-batches.md), [review-of-long-deals](reviews/review-of-long-deals.md), [review-of-payments](reviews/review-of-payments.md), [review-of-recovery-launches-and-forks](reviews/review-of-recovery-launches-and-forks.md) | Are the checks that changed with the fixes for recovery, payments, pieces and launches as strict as before? |
| [review-of-four-changed-checks](reviews/review-of-four-changed-checks.md) | Are the copies of the cases for limits and equal orders, and the rule for promise 65, as strict as before? |
| [review-of-replicas](reviews/review-of-replicas.md), [review-of-answers](reviews/review-of-answers.md), [review-of-orphans-and-bundles](reviews/review-of-orphans-and-bundles.md), [review-of-fates-and-order](reviews/review-of-fates-and-order.md), [second-review-of-fates-and-order](reviews/second-review-of-fates-and-order.md), [review-of-allowances-and-order](reviews/review-of-allowances-and-order.md) | What did a reader who wrote none of that code find? |
| [review-of-backlogs-and-vouchers](reviews/review-of-backlogs-and-vouchers.md), [review-of-clients-and-pages](reviews/review-of-clients-and-pages.md), [review-of-cures](reviews/review-of-cures.md), [review-of-guessed-times](reviews/review-of-guessed-times.md), [review-of-lateness-and-marks](reviews/review-of-lateness-and-marks.md), [review-of-links-and-twins](reviews/review-of-links-and-twins.md), [review-of-restores](reviews/review-of-restores.md), [review-of-rounds-and-answers](reviews/review-of-rounds-and-answers.md), [review-of-seats](reviews/review-of-seats.md), [review-of-storage](reviews/review-of-storage.md), [review-of-thin-and-far-lines](reviews/review-of-thin-and-far-lines.md) | Could independent tests break the fixes of the bugs from 600 up, and are the changed tests as strict? |
| [review-from-outside-of-order](reviews/review-from-outside-of-order.md) | Were the checks of fates, order and fees as strict as the promises, and do those hold? |
| [review-from-outside-of-fates](reviews/review-from-outside-of-fates.md) | Do fates, order, the exit queue and upgrades hold, by what clients were told while nodes failed? |
| [review-of-appeals-and-retired-keys](reviews/review-of-appeals-and-retired-keys.md), [review-of-disks-clocks-and-recipes](reviews/review-of-disks-clocks-and-recipes.md), [review-of-halts-and-covers](reviews/review-of-halts-and-covers.md), [review-of-stories](reviews/review-of-stories.md) | Could others break the fixes of the bugs from 800 up, and are the changed tests as strict? |
| [review-of-copies-vouchers-and-marks](reviews/review-of-copies-vouchers-and-marks.md), [review-of-fates-forks-and-operators-tools](reviews/review-of-fates-forks-and-operators-tools.md), [review-of-first-clocks-turns-and-restores](reviews/review-of-first-clocks-turns-and-restores.md), [review-of-handing-on-and-older-fixes](reviews/review-of-handing-on-and-older-fixes.md), [review-of-lost-folds-and-lag](reviews/review-of-lost-folds-and-lag.md), [review-of-stored-votes-and-deals](reviews/review-of-stored-votes-and-deals.md), [review-of-vouchers-twins-and-thin-lines](reviews/review-of-vouchers-twins-and-thin-lines.md) | Could others break the fixes that followed d87160f? |
| [review-from-outside-of-bundles](reviews/review-from-outside-of-bundles.md) | Do the promises hold for bundles, by what clients were told while nodes failed? |
| [review-of-the-word-and-attestations](reviews/review-of-the-word-and-attestations.md) | Could others break the operator's word, attestations or the example page? |
| [review-of-claims-appeals-and-calls](reviews/review-of-claims-appeals-and-calls.md) | Could others break a relay's claims, its appeals, or promise 4 for calls? |
| [review-of-the-call-that-pays](reviews/review-of-the-call-that-pays.md) | Could others make the call that pays, the new defaults or the follower answer wrongly? |
| [review-of-orders-and-outside-provers](reviews/review-of-orders-and-outside-provers.md) | Can a custodian use orders and its own prover from the documents alone, and be made to pay twice? |
| [review-of-the-manual](reviews/review-of-the-manual.md) | Did a promise drop out, or change its meaning, when the manual was cut to half its size? |
| [a-readers-test](reviews/a-readers-test.md) | Can a newcomer follow an item, and place a change, from the README and the architecture alone? |
| [review-of-missed](reviews/review-of-missed.md) | Can a node be made to say `missed` falsely, or an order still be paid twice? |
| [review-of-the-deal-before-the-notice](reviews/review-of-the-deal-before-the-notice.md) | Could others get `included` for a lost batch, lose an item or stall `final`, now that the deal comes first? |
| [review-of-second-ways](reviews/review-of-second-ways.md) | Do `hurry`, resting and a builder's quick shedding stand up to liars, censors and heals? |
| [review-of-vouching-for-a-quorum](reviews/review-of-vouching-for-a-quorum.md) | Would that design close bugs 520 and 560, and is all that it deletes needless? |
| [review-of-followers](reviews/review-of-followers.md) | Could others make a follower or a held answer wrong? |
| [review-of-gateways](reviews/review-of-gateways.md) | Could others make a gateway lose a spared item, or deny an ended story? |
| [review-of-one-question](reviews/review-of-one-question.md) | Could others get a wrong story or fate, now that a relay has one question? |
| [review-of-turns-and-blocks](reviews/review-of-turns-and-blocks.md) | Could others break the streak of turns, the skipping of builders, a block that is sent once, or the upgrade of a chain in mid-round? |
| [review-of-exports-and-the-quiet-mesh](reviews/review-of-exports-and-the-quiet-mesh.md) | Why are exports held back, why are items late beside censors, and is the prover still paid in full? |
| [review-of-budgets-and-leaves](reviews/review-of-budgets-and-leaves.md) | Could others break the budget for turns, the copies of lost folds, the verdict on a distant expiry or a held leave? |
| [exemptions](exemptions.md) | What did the audit excuse, and by what right? |
| [review-of-marks-and-second-fixes](reviews/review-of-marks-and-second-fixes.md) | Do the testers' own fixes hold, do their marks hide anything, and why does `builders-disks` fail? |
| [review-of-late-locks](reviews/review-of-late-locks.md) | Can a builder that declines to lock, or passes its turn, split or halt the chain? |
| [review-of-final-at-once](reviews/review-of-final-at-once.md) | Does `final` mean what it did, now that its news goes at once? |
| [review-of-stripes](reviews/review-of-stripes.md) | Can hostile builders turn stripes against the others, and does a gateway still lose nothing? |
| [review-of-late-changes-to-tests](reviews/review-of-late-changes-to-tests.md) | Why did two marked scenarios fail, and are the last changes to tests as strict? |
| [review-of-refusals-returns-and-closed-ports](reviews/review-of-refusals-returns-and-closed-ports.md) | Do refusals, halts, returns and closed ports keep the promises under faults? |
| [review-of-the-last-changes](reviews/review-of-the-last-changes.md) | Are the changes after 77616a83 safe, and their tests as strict? |
| [review-of-the-changes-for-recovery](reviews/review-of-the-changes-for-recovery.md) | Are the tests that changed with proposals and admission as strict as before? |
| [changed-tests](reviews/changed-tests.md), [changed-tests-of-the-corrections](reviews/changed-tests-of-the-corrections.md), [changed-tests-of-the-later-corrections](reviews/changed-tests-of-the-later-corrections.md), [changed-tests-of-the-replicas](reviews/changed-tests-of-the-replicas.md), [changed-judges](reviews/changed-judges.md), [changed-tests-of-the-seam](reviews/changed-tests-of-the-seam.md), [changed-tests-of-fates-and-order](reviews/changed-tests-of-fates-and-order.md), [changed-tests-of-the-last-fixes](reviews/changed-tests-of-the-last-fixes.md) | Is each test that was changed as strict as it was? |
