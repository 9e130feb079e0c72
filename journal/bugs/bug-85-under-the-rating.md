# Bug 85: under 90% is accepted, or refusals outlast an overload (open in part)

**Found by** the review at 2efa78f.

**How it shows.** With delays or crashes in an overload, as little as 84% of the rating is accepted, or refusals go on for more than 6 ticks after it.
`scenarios/open/too-little-accepted-after-a-delay.toml` and `scenarios/open/refusals-outlast-an-overload.toml` show them.

**Causes,** in the seeds that we traced. Under a delay the debt includes rows that are only guessed at, and the gates stay at their floor of 65% for about 4 s, well into the first window that is judged.
In seed 9010151 the late refusals are `prover_busy`, from relays with one core each, and not the gate's. That seed has passed since a change for [bug 82](bug-82-shortages.md), but the same file still fails with seeds 1 to 3, and the marked one is the first of those.

**What helped.** With the changes for bugs 84 and 101, 77 known seeds have 4 under 90% where they had 6, and 8 with late refusals where they had 11.

**Tried, and failed.**
- Repaying only so much debt that 90% is left once repeats are taken off. The delayed seed went from 84 to 86.5%, and three at 89.8% stayed there. It was not kept.
- Making up a shortfall by at most half a rating in a tick. It mended none, and took one seed from over 125% to under 90%.

**Attacked.** Someone who did not write that tried a floor that rises to 90%, and the repeats, once an overload's first 5 s are over. Of those 77 seeds it mended one that was under 90%, and not the delayed one.
Two fewer had late refusals, and three more were over 125%. It was not kept.

**Left to try.** The other seeds with late refusals have not been traced.

**Seed 9010151 is an expected failure again.** It had passed by luck, and stood among the regressions, until [vouchers by digest](../voucher-routes.md) changed its timing.
A reviewer who wrote none of the code played the same file with seeds 1 to 12, in the simulator: 10 have late refusals at dc2b026, and 10 have now.
A hostile relay's items make an overload until 10 s, and five relays share one core until 16.95 s. The audit excuses their refusals until then, but they go on saying `prover_busy` into the 19th second.
No rule gives a relay time to recover from a shortage that the scenario asked for, so the audit is right. The file moved to `scenarios/open` with its seed, load and limits unchanged, so **a pass became an expected failure.** It shows bug 240 too.
