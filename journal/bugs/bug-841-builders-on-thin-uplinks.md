# Bug 841: items are late while most builders have thin uplinks (open)

**Found by** the random family `sequels`, in the simulator: seeds 1 and 18 of its first 60.

**How it shows.** Four builders of seven have 8 Mbit/s down and 1 up. At 50 items a second, 87 of 18,081 pairs miss the six ticks. In 55 of them the item is included before the late builder has covered it.
At 100 a second the audit calls the line a shortage, and 3% of the pairs are late, where 1% may be. In seed 1 no relay refused anything, and every item was included.

**Cause.** A thin builder sends an export to six others at once, which takes about 6 s. They hang up before it arrives, and each new link starts with no measure of its queue. So the builder that we traced never found its uplink full, and never stopped exporting.
Its pulls wait behind those proofs, so items reach it late.

**Tried, and failed.** All is simulated.

| trial | pairs late or never covered, with seeds 1 to 3 |
| --- | --- |
| none | 87, 45, 5 |
| Beats that are overdue count as a queue too. | All three still fail. |
| A builder stops exporting once a third of its links to builders have just ended with a proof on the way. | 6, 1, 2 |
| Also, it sends one patch at a time. | 6, 1, 11 |
| Or it sends none. | 11, 2, 2 |
| The thin builders are told of the fault before it begins, stop exporting, and send one patch at a time. | 5 with seed 1 |

The third row helps, and leaves every seed failing. It is not kept: a short cut ends links in the same way, and every builder would then export nothing for 20 s or more. [Bug 82](bug-82-shortages.md) is the same miss on a line that fills suddenly.

**Test.** `scenarios/open/builders-on-thin-uplinks.toml`.

**Helps, and is not landed:** [making up the exports](../reviews/review-of-exports-and-the-quiet-mesh.md) that a builder missed while it was not heard halves the missed pairs over 15 seeds.

**Narrowed.** Such a builder's downlink fills too, and it now [sheds and stops exporting](../refusing-by-delivery.md). On seeds 1 to 4 every pair is covered, and 6 to 28 are late. With only the uplinks thin, pairs can still go uncovered: 65 with all seven at 100 and 1 Mbit/s.
