# Lateness may move work, and never adds to it

**Problem.** On 128 real machines `sharded.toml` collapsed with no fault and no attacker. Five loops fed each other. Relays took late vouchers for censorship and moved (A).
They fought over the builders' spare places (B). A segment with two builders was exported twice (C). A short builder stopped exporting first, and its feeds dialled the others (D). What was late was asked for again (E).

A relay can't tell a censor from a slow machine. So the cure is not a better test for censors: it is to make a wrong guess cheap, and to bound the sum of the guesses where they are paid for.

## What was built

| loop | rule | bound |
| --- | --- | --- |
| A | Overdue vouchers buy a *try*: a link to one more builder. The first builder is never left. | 4 tries, and one in 8 ticks, for each relay |
| B | Strangers share one bucket of handshakes at each builder. | 64, and 4 a tick, beside 8 spare turns a second |
| C | A stranger's segments are exported only while no nearer builder exports them. The builder tells the relay whether it is needed. | one export of a segment, after a lag of 2 ticks |
| D | A short builder drops repairs, then half of its feeds at a time, and its export last. Declined feeds dial nobody. | |
| E | Patches beside exports have a quarter of a core, where they had up to 0.75. | a quarter of that for each step of relief |

Tries replace leaving for 10 minutes, three kinds of forgiveness, the tour, asking at home at every tick, dialling in a shortage, and showing a segment to a third of the builders.
Doubts remain for a relay that polls builders about the time or credit, since those are no timeouts. Guests remain too: with one kind of need, liars could take the layout's own places at every builder.

## What each change gained

All figures are simulated. The storm has 250 relays and 20 builders on 7 machines, one of which loses 35% of its time. A builder has 16 places, and a handshake costs four times its price.
These runs still had the relays' copies and vouchers that came only once. A lost voucher then made a relay try until its item was in a block, so they understate the tries.

| the storm, seeds 2, 3 and 4 | pairs later than 6 ticks | builders' hang-ups |
| --- | --- | --- |
| before | 86,135; 98,269; 114,160 | 1,765; 2,079; 2,412 |
| the door's budget alone | 6,930; 5,182; 11,615 | 251; 275; 287 |
| tries alone | 30,472; 15,832; 72,445 | 1,058; 579; 1,452 |
| both | 7,832; 3,005; 10,621 | 321; 286; 344 |
| both, with C and the order of D | 10,553; 7,223; 12,719 | 324; 358; 373 |

So the door ends this storm, and C and D cost a little in it: its builders have so few feeds that exports are cheap, and handshakes are dear. They were kept for the real runs' profiles, in which exports were the largest part of the feedback.
The storm was not played again after vouchers changed. The later changes were each measured where they were found:

| change | where | before | after |
| --- | --- | --- | --- |
| no muting for want of cores | `slowed`: a spared builder's cores, 10 to 20 s after the steal | +13% | within 10% |
| a step back every 2 ticks, not 8 | the same, alone | +13% | +13%: the muting hid it |
| step 1 also declines feeds whose first builder is another | `builders-on-thin-lines`, worst wait in ticks on 8 seeds | 4 seeds over 6 | 4.6 to 5.95 |
| a swamped builder says that it is not ready | `stolen` on 32 machines, late pairs on the worst one | 20,104 of 39,332 | under 1% |
| a builder hears builders first | `sharded` on 128 machines, 20 s, all late pairs | 40,146 | 4,893; 5,039 at the last |
| of two strange builders, the nearer exports | `two-builders-outvote-a-clock`, p99 in ticks | 3.97 | 2.55 |
| a stranger's segments are left to its own builder | `TestATryThatWasNotNeededAddsToNoExport`, exported twice | 12 of 16 | 0 |
| the door | every relay dials one builder for 20 ticks, handshakes | 15,500 | at most 144 |

Other changes landed between the two runs of `sharded`. In the second, the late pairs at machines that were not short rose from 2 to 294.
The smaller budget for patches, and pledging only to new feeds, were not measured alone.

On 32 real machines, `sharded-quarter` with the first four rules and the builders' replicas had 16,286 late pairs and a p99 of 5.06 ticks. dc2b026 beside it had 183,219 and 9.43.
The worst pairs were at one builder whose loop waited for a core. That is how we found that a loop which serves links in turn starves the builders' links first: each has three times a feed's messages.

## Wrong guesses

- **That any builder which exports a stranger's segments relieves the others.** Two strange builders each saw the other's export, and both stopped. Only a nearer builder's counts now.
- **That a place is needed only if the builder lacks a segment.** Hostile peers can pass the segments on and keep the vouchers back. A relay's home now takes its word, and a hello names only what is overdue.
- **That tries could replace every dial at home.** A relay that liars had evicted spent its ration on a dead builder and on one that need not believe it, and a pair took 9.4 ticks. A late relay with no builder now dials its home once in 4 ticks, and tries skip builders that are down.
- **That a try is always cheap.** Where the layout gives a relay two builders, a try takes the place of one. After a cut of 98 s, tries broke off the backlog's transfers, and 29,000 pairs were not covered by the run's end. A backlog that is getting its vouchers now buys none.
- **That a builder which lied about the time could be doubted for 16 ticks like any other.** Relays kept going back to it. A lie is evidence, and still costs 10 minutes.
- **That a builder's late echoes mean a full uplink.** Stolen cores look the same, and muted its exports for 20 to 32 s after they were back.
- **That any swamped builder should say so.** On a thin line the targets don't excuse it. And in a general shortage the chain needs them all. A quick echo seemed to show that the others were well, until builders read each other first; now their Beats say it.

## The other paths on which slowness makes work

| when late | now |
| --- | --- |
| a builder's receipt | No dial. It only shuts the relay's window, and not if vouchers have outrun it. |
| witnessing | A try, from the same ration. |
| a block passes a segment over | Deleted: the tries go on while the segment lives. |
| keepers | Deleted with the relays' copies. |
| a feed list changes | The other builders pledge only to the new feeds. |
| a carrier's proof | Unchanged. A ride is a saving, and without it a feed is still at most two inputs. A builder exports only if its cores could pay for one from each feed. |
| a patch | All who have the cell are still asked, since fewer would give hostile builders another round. Each pays from its own budget for patches. |
| feeds, for the aggregate | Unchanged. That is one fold at a time, of at most 0.7 tick, and a builder that has shed goes back to 16 inputs. |
| a pull | Unchanged. A link with a late pull is asked for nothing more, patience follows the median peer, and each peer serves 8 answers a tick. |
| a peer's Beats | A relay still takes up to two more inputs. A short builder takes none. |
| a relay's fold | Unchanged. One bundle at a time, while its window halves. |
| a builder at a vote; a piece | Not under this budget. |
| a client's answer | A resend of a logged item costs no check: see [acknowledgement.md](acknowledgement.md). |

`Tally.Unsurveyed` costs a steady 0.01 core, whatever is late. It was left.

## What is left

- The budget is a bound for each kind of repair, and no one number. The door doesn't narrow when its builder is short: it is about 0.03 core.
- Stand-ins are bounded only by one input for each feed and the export's room for others' segments. A builder that is not short pays for them.
- A relay tries one builder at a time. Each further censor that it meets costs about 4 ticks ([bug 81](bugs/bug-81-censored-all-round.md)), and two censors that let late vouchers through can keep it for 16 ticks a try.
- Hostile relays can fill the half of the door that far strangers share. A try beyond a relay's second builder then waits for a spare turn.
- With one shard there are no exports, so nothing shows that a need has ended, and such a link stays for 10 minutes.
- A swamped builder hears late that the others are short too, and may say that it is not ready for a few seconds of a general shortage ([bug 73](bugs/bug-73-builders-behind-under-attack.md)).
- Nothing was changed for thin lines but the order of shedding. Bugs [15](bugs/bug-15-a-backlog-is-no-flood.md), [76](bugs/bug-76-late-as-a-cut-heals.md) and [82](bugs/bug-82-shortages.md) are open.
