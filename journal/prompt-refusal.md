# A starved relay: answers in time, and refusals at once

On a machine that loses half of its time, a relay accepted what it could not deliver, and answered some clients just after their 2 s.
Four changes are measured here, each beside 31bfdc0b. None has run at full size.

**All four are in the product.** A refusal costs a wallet with several relays one upload: the Go and Python wallets try the next relay at once, stay with it, and pause only when every relay has refused. The example page knows one relay, and waits for a second.

## The time for an answer

At full size with 1 s blocks, 143 answers were late. Of the refusals that our reports of `sharded` list as late, all but one came within 2.15 s.

| deadline | it counted from | what it left out | now |
| --- | --- | --- | --- |
| the relay's `unconfirmed`, 1.9 s | its own step | the socket, the handler and the upload. A relay that had been woken 50 ms late went by `sent`, less 100 ms | from the client's start |
| the API's `unconfirmed`, 1.925 s | its handler's start | the socket, and the client's own time | the same |
| the API's `timeout`, 1.8 s | its handler's start | those, and the whole upload | the same |
| the relay's check, 1.25 s, and the sync's 0.25 | its own step | all that came before | the check ends 1.5 s from the client's start, or 0.25 s from the step |

**The client's start** is the earlier of two times. The kernel says how long the socket was left unread. The client's `sent` is believed for 150 ms, which leaves a client with a wrong clock 1.75 s for its vouchers.
Up to 500 ms of the upload counts too.

**After the deadline,** three threads must get a core in turn: the loop, the handler, and a client on the same machine. So the relay leaves 100 ms, and three times the lateness of its recent wakes, up to 400 ms in all.
It goes by the lateness when the answer is due, and no longer by that of the sync. A relay that keeps time loses nothing.

## The price, and the ration

A relay took its quickest folds for its prover's price. Where all are slow it learnt a price that was too high, and saw little slowdown.
A prover may now say how long it worked. The stand-in reads its thread's CPU clock, the simulator gives what it charges, and an outside prover sets a field of its answer.
A prover that says nothing is timed by the wall clock, as is a builder's, whose folds also hash a large set. So is a relay's in one mesh, which has no work to give up; we did not try it there.

Once folds keep taking three times that price, a relay in shards takes what it can fold in a quarter of a tick, and refuses the rest with `prover_busy`, with no wait in the lobby.
One fold counts for six times its price at most, so a single stall at a healthy relay starts no ration. The quarter of a tick, and the threshold of three, were not raced against others.

## Real processes

[`crowded-machine.toml`](results/crowded-machine.toml): 33 relays on two cores, and the rest of the network and the clients on two more. The runs took turns, on a host that was busy with other work. Each was sent 4,978 items, with no resending.

| | p99, ticks | worst | accepted | `unconfirmed` | its median; the last, ms | late answers | `prover_busy`: p90, ms | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as it was, four runs | 6.24; 6.10; 6.46; 7.32 | 10.24 | 4,035; 4,050; 3,856; 3,721 | 369; 291; 384; 395 | 1,907; 2,028 | 0; 0; 0; 2 | 685 | fail |
| the time for an answer | 6.64; 6.55; 6.41 | 10.86 | 3,977; 3,695; 3,857 | 409; 390; 424 | 1,861; 1,959 | none | 670 | fail |
| the price from CPU time | 5.63; 6.06; 5.23 | 7.86 | 4,125; 4,114; 4,325 | 218; 157; 134 | 1,907; 2,018 | 1; 0; 0 | 690 | fail |
| **the price and the ration** | 3.14; 2.96; 3.00 | 4.00 | 2,996; 3,406; 3,264 | 4; 1; 12 | 1,913; 1,928 | none | 8 | **pass** |
| **all,** once | 3.13 | 3.93 | 3,356 | 0 | | none | 8 | **pass** |

The ration costs throughput: such a machine accepts a sixth less. Late answers are too rare here to count on; the margin shows better. The median `unconfirmed` comes 45 ms sooner, and the last had 41 ms to spare.
No margin covers a machine that stands still for longer just as an answer is due.

## Simulated

A quarter of `sharded-10s.toml` on 40 shared machines of 8 cores, with 12 s of load and wallets that resend. One run each, of one seed, with nothing apart. All are void, since a third of the pairs are at short machines.

| | p99, ticks | late pairs | `prover_busy` | `unconfirmed` | items that stayed refused | the clients' lag at p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 7.63 | 74 | 981 | 259 | 0.305% | 3,305 |
| the time for an answer | 8.24 | 49 | 957 | 311 | 0.342% | 3,569 |
| the price from CPU time | 5.13 | 65 | 977 | 172 | 0.187% | 1,424 |
| the price and the ration | 2.61 | 0 | 2,883 | 78 | 0.007% | 187 |
| **all** | **2.61** | **0** | 2,870 | 81 | **0.005%** | 187 |

Waits count from the intended send, so much of the p99's gain is the clients', who share the starved machines. At machines that were not short, refusals and `unconfirmed` round to 0.000% in every run. No run had a late answer.

## What lost

- **A margin that grows only once a wake is 50 ms late.** The scheduler wakes a sleeping loop soon even on two cores for 33 relays, so that hardly began. In two real runs the median `unconfirmed` stayed at 1,905 ms, and the last came at 1,985.
- **The wait for room, counted from the client's start too.** Starved relays refused up to 6% more, over seven seeds of `refusals-outlast-an-overload`, with no fewer `unconfirmed`, and that scenario passed its mark's cap. Only the answer's deadlines moved.
  Seed 8 of that scenario shows its bug with either form, and did not before.

## Other scenarios

A healthy network of 16 real relays had no refusal and no `unconfirmed`, before and after, and `replicated` took 800 ms at p99 in both.
Of 135 simulated scenarios about starvation, overload or shards, 134 end as their marks say.

**The price from CPU time took `seed-56016-a-gateway-returns` past its mark's cap,** and we did not trace why. Its 1,118 refusals for `no_credit` were gone, and 6.7% of its requests ended `unconfirmed`, where 3.9% did; it was 7.5% with all four changes.
With seeds 1 and 2 that share goes from 2.6 to 1.9%, and from 1.5 to 1.8%, so it may be chance. That bug was mended before these changes went in, and the scenario now passes with no mark.

## Stalls that follow each other

At full size, 18 answers in two runs came just after their 2 s at relays whose hosts stole a fifth to a half of their time. The margin for the reply was capped at 400 ms, since one stall says nothing of the next. On such a host they come in rows.
So each stall may now add 300 ms to the margin that is left from the last, up to 750 ms in all. One pause costs what it did. The twelve simulated scenarios with a shortage of cores keep their marks.
