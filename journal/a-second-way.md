# A second way for a hostile builder's feeds

**The problem.** In `sharded-hostile-builders` the worst pair took 5.2 to 6.6 ticks in the simulator, and about 10 on real machines. The aim was under 5.
In the latest real run the worst pair of each second took 4.2 to 5.8 ticks, until a block of 800,000 items ended a halt and builders shed work. Only then was it 10. This page is about the first figure.

**The method.** A *heat* is that scenario in the simulator on shared machines, with the attack from 3 s, for 10 to 12 s. [A patch](results/second-way-heats.patch) has a switch for each change, and the code that lists who had each segment when, without its calls.
Ages count from the segment's closing, so an item may have waited up to a tick more. They are of all honest pairs, with nothing apart for short machines. Each figure is of one run.

## What the slowest segments waited for

We had supposed that they waited for a deputy to decide. They waited to be shown to one.

| cause | how it looked |
| --- | --- |
| A starved relay rests, and offers three proofs of four only to its builder. | No peer had the segment for 2 ticks. |
| A starved relay lags the mesh, so all its peers drop it as an input. They took it again only when it asked for vouchers, at 3 ticks. | No relay at all had the segment for 3 ticks. |
| A relay folds three of its four inputs, or takes two or one if it is crowded. It kept the first ring's, and that peer has the same builder five times in six. | The first hop took 2 ticks for 1. |
| A builder that shows its export to a third of the others is then asked for the rest, or its friends are. | One failed request cost 1.5 ticks. |

Each saving was made for a healthy network, and together they left some relays with no way but their builder.

## What was built

| half size, 677,000 pairs; each row has those above | over 3 ticks | over 3.5 | over 4 | worst |
| --- | --- | --- | --- | --- |
| before | 2,838 | 740 | 226 | 4.84 |
| a resting relay gives its own segments to two peers | 2,999 | 654 | 215 | 5.04 |
| `hurry`, from 1.5 ticks, in every sharded mesh: its peers stop resting | 1,777 | 328 | 116 | 4.81 |
| a fresh cell is asked of two builders, as soon as it is announced | 1,635 | 302 | 97 | 4.80 |
| a peer that says `hurry` is taken as an input again | 1,522 | 181 | 54 | 4.29 |
| a crowded relay gives up the first ring's input first | 956 | 182 | 44 | 4.13 |
| and a fold leaves that one out first | 738 | 169 | 60 | 4.15 |
| as it is, with the limits below and other changes of the same day | 895 | 200 | 32 | 4.44 |

| full size, 3.9 million pairs | over 3 ticks | over 3.5 | over 4 | worst |
| --- | --- | --- | --- | --- |
| before | 19,349 | 4,311 | 1,013 | 5.21 |
| all of it | 11,795 | 1,713 | 85 | 5.00 |
| all but the resting relay's two peers | 13,091 | 2,648 | 406 | 4.51 |

The heats at full size came before the limits on asking twice that are below. Pairs over 4 ticks are a twelfth of what they were, and the worst pair is within chance of where it was. **The aim is missed.**
A healthy heat at half size has the same p99 and mean bytes as before. The worst relay takes in 1.62 MB/s for 1.56.

## Tried, and not kept

| trial | result |
| --- | --- |
| Any builder rescues from 1.8 ticks, and not 2.5. | Fewer pairs over 3 ticks (1,095 for 1,635), as many over 4, and exports 9% larger. |
| [An export's root leaves out what another export has brought meanwhile,](results/spare-room-freed.patch) and what had no room waits. | Exports 17% smaller, and the same tail: 851 over 3 ticks, and a worst of 4.78. |
| Asking as soon as a cell is announced, and not at the next wake. It is in both tables, and its own gain was not measured. | With it `a-gateway-returns-among-hostile-builders` has 1.4% `unconfirmed`, for a bound of 1%. Other sets of these changes give 0 to 0.9%. In the trace the gateway's segment was excess, so builders probed each other for 0.9 s before they vouched, and the relay had left its clients only the usual time. So that scenario passes by its timing. |
| Asking two builders, and exports for a silent one, in a network of any shape. | Over 12 seeds of `builders-on-thin-uplinks`, 135 pairs were late and 20 never covered, for 94 and 23 before. With both only at builders that have more feeds than builders, as now, 41 and 4. |

A standing second builder for every relay needs 200 links at a builder, of 128. To export each segment twice would double a healthy export. Neither was built.

## What is left

- **Spare room is full.** At half size deputies and rescuers drop three fifths of what they would export, and don't try again. The worst segment at full size was at three honest builders for over a tick before any exported it.
- **A builder that sheds stands in for nobody.** When all shed at once, as after that halt, a hostile builder's feeds have only requests left.
- **Hostile peers and builders on every first hop** still cost two more hops, about 3.5 ticks in all.
