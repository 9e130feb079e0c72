# The search, after the builder's redesign

The builder, the audit and admission all changed within an hour. This is what random scenarios and `scenarios/open` then found,
outside promise 5. All of it is simulated, on a machine so busy that the counts are small.

## Counts

| commit | families, first seed | scenarios | failed | by refusals or promise 5 | otherwise |
| --- | --- | --- | --- | --- | --- |
| 2778b07, before | `basic`, `harsh`, 3,000,000 | 5,660 | 15 | 7 | 8: `lost` (3), a lone builder (2), late (2), not ready (1) |
| near 8cf7417 | `basic`, `harsh`, 3,010,000 | 2,601 | 4 | 4 | 0 |
| 653e652 | `members`, `traitors`, 3,000,000 | 1,085 | 5 | 3 | 2: not ready (1), an idle relay (1) |
| 9c39a1f | all four, 3,020,000 | 1,327 | 2 | 1 | 1: every builder sheds |
| cd09e04, after | all four, 3,030,000 | 1,571 | 2 | 2, one of them 190% accepted (`traitors` 3030205) | 0 |

We meant the first two runs to have all four families. The default is two, and we saw that only from how fast the seeds rose.

## Causes

| seen in | what was missing | change |
| --- | --- | --- |
| `harsh` 3000314, `basic` 3001828: the chain stood still | A builder with no peer left its turn to others, though there were none. | The only builder proposes while its clock is trusted. |
| `basic` 3000803: 6.06 ticks | A relay that was paused missed its vouchers, and left an honest builder for 10 minutes. | Its own stall is no evidence. |
| `basic` 3002699: not ready | When a partition healed, a builder's feeds left it just before it heard the other builders. | A link that has just ended counts for as long as a silent one would. |
| `basic` 3002756: 6.02 ticks | A cell that was overdue when it was announced waited for the next wake. | Without exports, it is asked for at once. |
| `2-one-shot-covers`: 6.05 ticks | An export that came under half a tick after a late one was sent to nobody. | It goes with the next. With only this changed, the worst wait fell from 4.68 ticks to 3.34. |
| `builders-push-out-an-honest-one`: 9.8 ticks | A relay blamed a builder for what it missed after the relay had hung up on it. And hostile builders' own dials counted as refusals, which rested the lane. | Neither counts now: 2.53 ticks. |

The scenario's name gives the first guess for that last one, which was rank. Printing each eviction showed that the honest builder lost its place only after the relay had left it.
The second and the fourth now pass at 5.8 ticks. Both delay every builder's messages by 400 ms, and the way through `Have` and `Want` then has little to spare.

## Two mistakes in the audit

- **`lost` was read as 404** (`members` 457, and 1% of that family). A relay that finds its disk old says `lost` of an expired item, since it may have told a client `included`.
  The API says so, and a unit test requires it. To satisfy the audit it would have had to say `expired`, which is the bug that this had fixed, or `accepted`, which is untrue.
  The audit now allows `lost` after a rollback, for an item that has expired and whose ending was not told before the copy. A 404 fails as before.
  It is also stricter: a relay that has said `lost` may no longer say `expired` in place of a final answer.
- **A hostile link outlived the partition that cut it** (`traitors` 427, 3000486). So a builder that had lost every link was not given the time to dial that the guarantees grant.

## What still fails

These are in [scenarios/open](../scenarios/open).

- **An idle relay whose peers and builder all censor it** (`an-idle-relay-learns-too-late`, `traitors` 3000350): 7.0 and 7.6 ticks when found. Vouchers are due 4.4 ticks after a row closes, and a new link takes two more.
  Only a second builder for every segment that follows a gap would be in time. We did not try it: at full size the builders have places for about a quarter of the relays to have two.
- **`a-lane-of-censors`**, the same with three hostile builders in a row: 9.5 ticks at cd09e04, where it was 17.25.

A third is mended. **A delay at every builder made them all shed** (`traitors` 3020051): 10.7 ticks. Each took the others' late beats for a queue of its own, stopped exporting, and waited a tick longer for exports that nobody made.
A queue of its own would hold up its feeds' beats too, and that is now required: 4.42 ticks.
A route that got longer for good would have kept a builder shedding for as long as its links lasted; that now wears off in minutes.
