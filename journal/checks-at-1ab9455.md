# Checks at 73a4f2b and 1ab9455

## Independent tests of 73a4f2b, on real processes

Those of the clients and of the operator's tools found bugs 1053 to 1056 and 1090 to 1094. They also upgraded networks of 594437d and dc2b026 under load, went back, and wiped and restored each kind of node, with no loss.

A third checked its own record of eleven runs against the promises, under kills, pauses, cuts, wipes, restores, damage and full disks. In about 437,000 items and 1,182 faults, no confirmed item was lost and no final answer was false. It found 56 rows kept, 19 kept in part, one with a lead, and one broken once. It did not judge 74, nor play hostile nodes, wrong clocks, power cuts or the rated load.

## Seen, and not traced

- With a full disk, a relay once called an item `covered` 3 s after its batch was final, and once refused a submission `after` an item that it had replicated.
- In three runs, 26 submissions of about 40,000 were answered late or not at all. In two, 13 were refused with no fault, and 48 fates were not told with no fault. The late answers, refusals and fates came on a starved machine with syncs of 155 ms, and not on tmpfs. The unanswered ones were at a relay that was joining.
- Four early runs had hundreds of fates flagged as open. The checker took `unknown` for open, and the runs after its correction had none.
- With `keep_batches = 10`, a builder that passed `/syncz` said 404 for batches over 300 heights back. Those that were read look like ordinary pruning.
- After the cure for a fork, a relay said 404 for one or two items of the chosen chain, in two runs of four.
- After the cure for an even fork, items of the losing chain's relays [can wait for over 50 s](reviews/review-of-fork-alarms-and-recalled-words.md#what-did-not), and be included out of order. The same page has chance failures of the step `forks`.
- At d6910f5, `conformance/run chained-with-after` broke row 23 with one `not_ready` in 531 requests, while a relay searched for an item. That is the symptom of bug 1061. Other tests were running.
- With no chain, `send_bulk.py` sends only its first bundle, and goes on advising a rerun.
- A follower that started while its builder was out of reach once skipped payments that were included before it got through.
- Since the fix of bug 990, no test fails if `MayBeAlive` loses its clause for clocks. The clause may be needless now.

## Tests that failed by chance in the gate

| test | cause |
| --- | --- |
| a property of far dates | Bug 1052. After its fix that property passed 150,000 cases. The other 48 in the main module passed 10,000 each, and one 3,417. |
| killing nodes on the live page | Bug 1057. |
| loading the example page | Bug 1058. |
| a relay that dies after its answer | At a load of 350 the page never said that the relay had its item. By reading, the stand-in died after the first answer even if that was a refusal. It now sends until the real relay has accepted. The assertions are unchanged. |

## Cost

`bench --for 20s` on real processes, alternately, three times each. The p99 of a tick's work was 108.7, 113.1 and 110.0 ms at 594437d, and 115.9, 114.6 and 111.2 at 1ab9455. The medians differ by 4%.

Simulated at 632a5fd, `sharded.toml` passes with a p99 wait of 2.72 ticks.

## The long tier, in part

At d7853ba, with nothing else computing, its first 12 minutes passed: twelve scripts of the outside check, `chained-with-after` among them, and eight scenarios on real processes. It was stopped there.
