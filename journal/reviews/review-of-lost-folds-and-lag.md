# Review: lost folds, clients and admission

An independent test of the fixes of bugs 970 to 976, 960, 961, 901, 101, 561, 40 and 906, at ba5f01ba, on real processes. The control is d87160f.

## What broke

**Bug 970's copies make logged items expire beside a prover that is only slow.** A relay logs ten items just as its prover slows down.

| the prover | life | d87160f | with the fix |
| --- | --- | --- | --- |
| takes 16 s, queues folds, finishes those given up, and rejects invalid ones at once | 60 and 55 s | included after 51 s | all expire, in both runs |
| takes 19 s, and its calls share its cores | 55 s | included after 34 s | all expire, in both runs |
| the same | 60 s | 34 s | 61 s |
| takes 16 s, and queues probes too | 60 s | 51 s | 51 s |
| takes 16 s, and refuses a second call | 60 s | 36 s | 36 s |

`hedged` begins to probe after 20 ticks in every try, whatever the doublings. So the copy spoils the try that was lengthened for a slow prover.
At a lone builder both binaries lost the items, but only the control finished a proof during a fault of 65 s.

**Bug 960's rule takes a cut for a lag.** Two relays and one builder were cut off for 10 s. In 7 cuts of 15, a relay answered `relay_busy` to every item with 12 s to live.
That began 6 or 7 s into the cut and ended 9 or 10 s after the heal, while its other items were replicated on time again. The control refused none in 6 cuts. Cutting off three builders of four did the same.
Nothing is lost, but able relays may refuse only 0.1%, and the bug's page says that a cut shows no lag.
By reading, prompt vouchers never clear `lag.until`. The false sign is probably an old block or voucher from the builder on the relay's own side; that was not traced.

## What held

- **970:** after folds hung for 75 s, none of 80 items was missing.
- **971:** the stranded item was included. `send_in_order` and `after` kept their order past a hung prover.
- **972:** none of 60 payments was declined. **973:** both recipes refused a fast clock, and then paid once.
- **974:** none of 267 pairs was refused, which is too few to tell. **975:** six wrong commands quoted no password.
- **40 and 961:** a gateway among seven and ten builders went through overloads, cuts, pauses and kills. No node crashed, and no acknowledged item was missing.
- **960:** no short life was refused for lag in health, after pauses or restarts, or after a relay was cut off alone.
- **561:** a gateway with 1,500 items a second was ready after 8.0 to 8.5 s, four times.

While other runs crowded the cores, that gateway twice took 12 to 14 s, and refusals once outlasted an overload by 6.6 s. Neither repeated with cores to spare.

Bugs 976, 901, 101 and 906, and bug 40's lying builders, were only read. Nothing was found.

## The tests and documents

- The five scenarios that moved to `regressions` lost their marks and kept their seeds and loads, so they are stricter. Bug 240's allowance fell in one and went in another.
- `most-builders-are-delayed` and `two-blind-relays-share-the-leeway` are new, with bounded marks.
- The rollup's altered tests keep their assertions. The prover test's delay of 1 ms, in place of none, weakens nothing.
- `TestASlowProverIsNotBuriedInCopies` misses both losses: its queue holds up probes too, and its cores are never shared.
- `TestOnlyAWaitWithTheBuildersInReachIsALag` has no sign during a cut, and allows refusals for 20 ticks after the vouchers.
- `test_waiting_moves_on_only_an_item_that_is_not_replicated` was read, not run under load. No new Go test looks likely to fail by chance.
- No guarantee was reworded. The protocol gains the refusal of short lives, and the rollup now gives no balance while its builder is out of reach. Both costs are recorded.
