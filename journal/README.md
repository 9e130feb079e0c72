# Journal

One file for each decision: the problem, the options with their numbers, the choice, and what we got wrong on the way.
Figures are as they were when the decision was made; [docs/performance.md](../docs/performance.md) has the current ones.

| | the question |
| --- | --- |
| [bugs-by-number](bugs-by-number.md), [suspicions](suspicions.md), [cost-of-corrections](cost-of-corrections.md), [the tests that changed](changed-tests-of-the-corrections.md) and [later](changed-tests-of-the-later-corrections.md) | How did each bug show, what caused it, and what did its fix cost? |
| [collapse](collapse.md), [real-machines-again](real-machines-again.md), [the-gap-to-ca3703d](the-gap-to-ca3703d.md), [closing-the-gap](closing-the-gap.md) | Why did the main job fail at full size after the corrections, and how far is it mended? |
| [replicas](replicas.md), [heirs](heirs.md) | Where is the second copy of a pending item, and who gets it included? These supersede the relays' copies of bug 25. |
| [two-acknowledgements](two-acknowledgements.md), [voucher-routes](voucher-routes.md) | What is a client told, and how does the builders' word reach its relay in time? |
| [secrets](secrets.md) | How do 4,000 relays and 40 builders share post-quantum secrets, with no new genesis? |
| [repair-budget](repair-budget.md), [slow-disks](slow-disks.md) | How is lateness kept from making work? The first supersedes what [vouchers](vouchers.md) says of leaving a builder. |
| [heads](heads.md), [forgetting](forgetting.md) | Which batches may a builder serve, and when does a node that lost its disk count again? |
| [answers-that-say-what-is-known](answers-that-say-what-is-known.md) | When may a node say 404, `included` or `expired`? |
| [formats](formats.md) | Which folders does a node open? |
| [gate](gate.md), [simulator-prices](simulator-prices.md) | Which tests can't fail by chance, and what should a simulated machine cost? |
| [review-of-replicas](review-of-replicas.md), [review-of-answers](review-of-answers.md), [review-of-orphans-and-bundles](review-of-orphans-and-bundles.md), [changed-tests-of-the-replicas](changed-tests-of-the-replicas.md), [changed-judges](changed-judges.md) | What did reviewers who wrote none of that find, and which tests are now weaker? |
| [runs-to-dc2b026](runs-to-dc2b026.md), [past-runs](past-runs.md), [known-issues-at-dc2b026](known-issues-at-dc2b026.md), [changes-to-dc2b026](changes-to-dc2b026.md) | What did the documents once list? |
| [second-design](second-design.md) | How can the promises hold by construction, and a relay cost a fifth as much? |
| [shards](shards.md), [thin-lines](thin-lines.md) | How many shards and inputs, and will a home line do? |
| [real-machines](real-machines.md) | What happened on 1,024 real cores? |
| [exports](exports.md) | How can items cross between builders in a tick, on a loop that nobody can fill? |
| [rides](rides.md) | How can a builder fold a third less, and why did slow ones collapse under attack? |
| [loop](loop.md) | What fills a builder's loop under attack, and which test keeps each of its old faults mended? |
| [one-mesh](one-mesh.md) | Why did builders in one mesh fall behind, when those of sixteen did not? |
| [vouchers](vouchers.md) | How does a relay know that its one builder passed its items on? |
| [set-commitment](set-commitment.md) | How can a proof speak of 200,000 items in 40 bytes, and a link in 16 KB? |
| [tick](tick.md) | With one proof a tick, how soon can an item reach every builder? |
| [stand-in](stand-in.md) | What does the model prover check, and does it cost what it should? |
| [slow-provers](slow-provers.md) | How slow a prover can the design live with, and would another shape do better? |
| [real-provers](real-provers.md) | What stood in a real prover's way, and what can the network do with the best published one? |
| [gossipsub](gossipsub.md) | What would the usual alternative carry? |
| [log](log.md), [acknowledgement](acknowledgement.md) | What goes on disk before a client is answered? |
| [damage](damage.md) | How does a relay know what its disk has lost, and what does it tell clients? |
| [failures](failures.md) | What if the prover fails, the clock can't be confirmed, or a key is run twice? |
| [admission](admission.md) | How do 4,000 relays agree on what to refuse, and what about those that won't? |
| [credit](credit.md) | Can one rule do that against liars, in waves and in shards, and give nothing up? |
| [waiting](waiting.md) | Why did healthy relays refuse, what does a short wait buy, and whose word sets a relay's terms? |
| [repair](repair.md) | How does the overlay stay short while peers die? |
| [chain](chain.md) | How does a relay know that an item is included? |
| [restored-builders](restored-builders.md) | How can builders that have forgotten their votes be kept from forking the chain? |
| [lost-batches](lost-batches.md) | How can the chain go on without a batch, and include nothing twice? |
| [votes](votes.md) | What must a builder check before it votes, and what can a hostile one do with its own vote? |
| [ordering](ordering.md) | How can an operator's software order a block and refuse an item, at no cost to those who have none? |
| [embedding](embedding.md) | How little must be public for another chain to bring its own engine? |
| [membership](membership.md) | How can members come and go, when a proof must say whose column it is and verify offline? |
| [light-client](light-client.md) | What can nodes and wallets believe, when builders who have left can sign anything? |
| [operators](operators.md) | What if an operator swaps two folders, a disk fills, or whoever drafts a request cheats? |
| [links](links.md), [api](api.md), [edges](edges.md) | How are peers and clients kept from hurting a node? |
| [dials](dials.md) | How can a node bound what dials cost, when it takes a handshake to know who is dialling? |
| [sharded-notices](sharded-notices.md) | How little of a block can a relay in a shard get by with? |
| [evidence](evidence.md), [lookups](lookups.md) | How does a client check that, and find an item among 200 million? |
| [baseline](baseline.md), [relay-cost](relay-cost.md) | What does one relay cost, and where did that go? |
| [overheads](overheads.md) | What do builders and relays spend outside the protocol, and what stalls them? |
| [audit](audit.md), [lab](lab.md), [simulator](simulator.md), [soak](soak.md) | How do we know? |
| [exemptions](exemptions.md) | What did the audit excuse, and by what right? |
| [changed-tests](changed-tests.md) | Is each test that was changed as strict as it was? |
| [outside-check](outside-check.md) | How are power cuts, hostile peers and wrong clocks played from outside, and what did they find? |
| [measured-steps](measured-steps.md) | Can the simulator see a builder's loop fill, as real machines did? |
| [attacks](attacks.md) | What would a clever tenth of the relays do, and which scenarios show it? |
| [hostile-builders](hostile-builders.md) | What would a third of the builders do, and what is the dearest thing that a relay may legally send? |
| [siege](siege.md) | Can anybody fill a builder's loop or memory, keep it waiting, or halt the chain with honest blocks? |
| [asking](asking.md) | What does a round trip to a builder buy, and why do small ratings still pass 125%? |
| [third-search](third-search.md) | What did random scenarios find after the builder's redesign? |
| [fourth-search](fourth-search.md) | Why did the last random scenarios fail, and which still do? |
| [invariant-tests](invariant-tests.md) | Does each part keep its invariant against a peer that tries to break it? |
| [earlier-figures](earlier-figures.md) | What did the first version measure, and what was never backed by a report? |
| [bugs](bugs.md) | What did that find? |
