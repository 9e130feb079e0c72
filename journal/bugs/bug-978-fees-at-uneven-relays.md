# Bug 978: the fee market misses its bounds when one relay has half of the load (open)

**Found by** an independent check of a record of clients' requests, on real processes.

**How it showed.** Six relays had twice a rating of 200 items/s, and one of them 49% of that. In four overloads 0.76 to 1.57% of the best-paying quarter was refused, and the fees were 89.4 to 92.8% of the best possible. With more relays it is far worse.

**Cause.** A busy relay gets the level and at most an eighth of the rating. With half of twice the rating, its best quarter alone is a quarter of the rating.

**What was tried.** Larger bonuses. These runs are simulated, with half of the load at one relay. Each cell has the best quarter refused, and the part of the best fees, over three seeds; the first has one seed.

| all bonuses, of the rating | a bonus covers, of the demand | 6 relays | 16 relays |
| --- | --- | --- | --- |
| an eighth, as shipped | 36% | 1.99%; 90.5% | 11.2 to 12.8%; 82.7 to 83.5% |
| a quarter | 36% | 0.24 to 0.83%; 92.5 to 93.0% | 0.56 to 0.79%; 90.2 to 90.8% |
| a half | 45% | 0 to 0.11%; 95.4 to 95.9% | 0.04 to 0.22%; 95.2 to 95.4% |

Neither was kept. A relay that only claims to be busy [looks the same](../fees.md), so each lets hostile relays take two or four times the eighth that is promised as their limit.
By the same arithmetic, a quarter would not do for a relay with most of the load.

**Test.** [fees-at-uneven-relays](../../scenarios/open/fees-at-uneven-relays.toml) is expected to fail.
