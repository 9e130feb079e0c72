# Two tiers of tests

**The problem.** `.ci/run` took 39 minutes, and none of its last three runs passed. It judged real deadlines on a virtual machine whose host at times takes half of the cores.
Seventeen of the minutes were scripted load, in series, since each scenario needed the machine to itself for its deadlines.

**The decision.** The gate judges timing only in the simulator, and judges real processes only for safety. The long tier is the old run, with every limit, seed and load as it was.

## What a safety verdict is

| option | why not |
| --- | --- |
| Scale the deadlines by the steal | It loosens the tests, and steal is not even: one stopped core makes one node late. |
| Run again what failed under steal | A rerun until it passes. |
| List the safety violations | A new check of safety would be left out, silently. |
| **Sort by subject, and list the exceptions** | Chosen for the audit: a new check of promise 1 or 2 is in the gate at once. A test fails if an exception names nothing. |

The outside check has no subjects, so it lists its 27 checks of safety. Two verdicts look like safety and are not. "An item was gone after its relay restarted" means not covered before its expiry;
what a disk lost is judged by asking its relay. A builder's denial of an item is right if a batch took it within a tick, by the observer's clock.
`tidewater forks` stays out of the gate: it tells a fork from a known bug by whether a batch was 3 s old.

**Tried on starved cores** (real processes): `chain`, `power` and `damage` together, which are sized for 12 cores, on 5 that also ran `go test ./...`. No safety check failed. But `power` accepted 35 of 3,888 items and `damage` 58 of 3,770,
and the floor of a tenth failed both, as it should. `inclusion`, sized for 13 cores, passed on 3, with 10.5% accepted and 10,000 late pairs. `shards-local`, sized for 16.5, accepted 1% on 3, and failed only the floor.
So in the gate real processes never run beside `go test`, and all that needs no real time runs at the lowest priority.

A later run on starved cores found two more ways to fail by chance. A forgery was missed, since it presumed that batch 3 came before the first damage; so only the long tier tries forgeries.
And the outside decoder did not know a flag that only a builder which is short of time sets.

## Virtual time for whole nodes

`testing/synctest` needs CometBFT's locks to be channels (two build tags), and a process for each test, since one lock is global.

| option | |
| --- | --- |
| Wrap each test's body, and run with the tags | Touches 190 tests; a bubble allows no subtests; and a plain `go test ./...` would hang. |
| A list of the tests that are virtual | It would go stale with each new test. |
| **The harness asks, and `TestMain` starts the test again in a bubble** | Chosen. No test's body changed. It costs a second compilation, and two process starts for each test. |

| real processes of `go test`, on 5 shared cores | before | after |
| --- | --- | --- |
| `internal/node` | 372 s | 42 s |
| `comet` | 184 s | 31 s |

`validator` was in virtual time already. Eight tests stay in real time and in the gate: six need the kernel's sockets, and two hang a write under a mutex.
One of those two passed in virtual time at first and hung on a later run, for the whole timeout, which is why a stopped clock now fails a test after 30 s.

**Repeats.** The aim was 50 of each. On the cores that were free, `comet`'s tests ran 17 to 19 times each, and `node`'s about 10 times. One run of 2,890 failed, by a fault of the product:
`catchUp` panicked when it could place no notice, not even its tip's. It now tries again. No test brings that about at will.

**The race detector** can't join them. Two of about 190 tests died in ThreadSanitizer's own check of its epochs, in one run of 1,320 core-seconds. It reported no race. Only the long tier runs it on whole nodes, in real time.

**The stall of `final`.** In virtual time the test of barred items always failed: no batch became final for 70 s. The first guess was a fault in the witnesses. It was the test's own injector.
It failed a builder's withdrawals by breaking the stream, after which the dealer leaves that relay alone for a second. The next withdrawal came exactly as that second ended, before any deal.
In real time, drift let a deal through now and then, and the test took 44 s. The injector now makes the relay answer that it has no such piece.

## Which other tests need real time

Each package with sockets or timers ran eight times, and `test` four times, while all its processes were frozen for half of the time, in pauses of up to 0.8 or 1.2 s. Three tests failed, all in `test`.
Two took a first `unconfirmed` for a failure, and now send again. The guide's procedures took 230 s and then over their limit of 240, so that test went to the long tier.
So did those that measure a window of a few seconds, a flood or the kernel's scheduler, although the pauses failed none of them: several had failed under steal before.

**Two cores.** `go test ./...` took 8 min 14 s on two cores of a busy machine, with a warm build cache (14.5 min before), against an aim of five. That was before the guide's 108 s left it.
It is 750 core-seconds of work, mostly simulations: `hostile` 110, `node` 110, `relay` 90, `comet` 80, `search` 50. `GOGC=400` saved a fifth in two of them, which is not enough. Five minutes needs some of them to leave that command.

## What the gate costs

In core-seconds, on a busy machine: regressions 1,320, the other simulations 1,600, planted bugs 790 before four of them were given fewer packages, and `go test ./...` 750.
The race detector on the protocol's tests and the lab's longest was stopped at 2,600, unfinished. The protocol has no goroutines, so only the long tier runs that.
Running each Go benchmark once took over seven minutes, nearly all of it to set up the siege's 44 cases and the prover's four. The gate runs one case of each.

## Benchmarks and planted bugs

`bench --builder` had been broken for a whole round, since nothing ran it. Within an hour of its mending, two new kinds of message broke it again. The gate now runs four shapes of it at a small load, with `--safety`,
which lets the node fall behind and lose links. Under pauses of up to 1.5 s it failed without that, by links that were replaced and by a builder that asked for what it had missed.

A planted bug used to count as caught if any test ran out of time. At a low priority that would have caught every bug, so now a test must fail.

## The first whole runs

| tier | commit | machine | time | result |
| --- | --- | --- | --- | --- |
| gate | 9a5689d | 32 cores under a load of 100 to 200, and 16% stolen | 663 s | Only the race detector on whole nodes failed, by its own crashes and one fault of the network in memory. That step has left the gate. |
| long | 6ef1988 | 32 cores, 5% stolen | 3,062 s | [30 steps passed and 4 failed](results/long-6ef19886a748.txt), which are bugs 290 to 294. |
| gate | 5aab0b6 | the same, beside the end of that run | 370 s | passed |

The fault in the network in memory was a deadline's timer that fired after the deadline had been replaced, so that net/http cancelled the next request. It could have failed any test in virtual time.
After its mends, `no-chain` ran three times. The first two met bug 293, and the second also missed its deadlines while the race detector ran beside it. The third, alone, passed.

## What the reviews found looser, and what we put back

[The reviews](reviews/changed-tests-of-fates-and-order.md) list these. Every restored test passed. None needed a change to the product.

| what | now |
| --- | --- |
| the attack `invented` | It is dense again in every seed. The thin one is `invented-in-turns`, and has the test of signs, which the dense one passed in 9 seeds of 20. |
| `floods` | 1,040 streams against the default of 1,024. |
| the exit queue | Shared networks have it, unless the test changes a builder. |
| the audit | It fails a raise that nobody asked for. A mark can't bound a violation that it does not name. |
| row 66 | It judges all calls outside faults and repair: 418 of 837 in `hostile-shards`, where it judged 33. |
| rows 72 and 21 | Every item of a chain must be included. The scripts of the proxy and of fees accept 111% and 113%, and may accept 125%. |
| bugs 240 and 241 | Every excuse has a cap. |
| the tests of orphans | They count each item once, run through the overload, meet the old flood, and see `lost`. |

A first form of row 66 also judged the moment at which the tap ends a hostile builder's links. Two calls got 503 then, while the checker and its tap stood still for about half of the 2 s. We did not trace them, and those six ticks now count as repair.

**A planted bug had escaped.** `removed-keeps-calls` made a test hang, and was caught by a timeout of two minutes. When a timeout stopped counting as a catch, nobody ran that bug again, since the gate does not plant it. The test now fails by name, and all 39 are caught.

**Failing by chance.** `rapid` draws a new seed in each run. We gave each of its tests 6,000 cases in place of 100. One failed, after 733, since it left out a call that a builder makes.

**The long tier** had grown to about an hour. Its scripts and smallest scenarios now run beside the outside check's timetables, which use 4 cores of 32, and the examples run beside the engine's race tests. By the steps' old times that saves 11 minutes.
