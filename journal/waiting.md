# Waiting

**Problem.** Healthy runs at full size refused 0.15 to 0.22%, against 0.1, mostly as `relay_busy`. That one code stood for two things, so nobody knew why.
And the [gate](credit.md) answered at once, so wherever it lacked news it guessed. But a client can be made to wait: a tick at p99, and 2 s at most.

## Why healthy relays refused

A want of credit now has its own code, `no_credit`. We could not repeat the full-size run, so this is from 24 relays at 500 items/s, the busiest of them at 130.
As processes on 10 cores, with 30 others that spin for up to half a second at a time, two runs refused 15.8 and 10.6%: 2,565 by the window, 1,681 as `prover_busy`, and 33 for credit.
The full-size run had 1,752 `relay_busy` and 728 `prover_busy`. So it was most likely **the window, shut by a fold that had overrun**. Its refusals said `prover_busy` only while the
fold was still late, and `relay_busy` for the ticks in which it grew back. Now they keep their cause. When whole relays are paused, credit has its part too: the bunch that follows is deeper than the bucket.

## The rule now

An item that finds no room waits for it, for up to 1.25 s, with its proof checked. It is refused at once only where that would be in vain.

| refused, % (p99 of the acknowledgement, ms) | at once | waiting |
| --- | --- | --- |
| processes, as above, two runs each | 15.8, 10.6 (142, 110) | 8.6, 2.9 (1,170, 1,089) |
| simulated: all relays paused for 0.1 to 0.6 s, every 2 s | 2.1 (11) | 0.4 (237) |
| simulated: `busy-again.toml` | 6.4 (11) | 0.015 (612) |
| simulated: `starved.toml` | 21.0 (30) | 18.3 (894) |

Those cores were really short: folds took 3 to 6 times their price throughout. The price is in the last row. When a shortage begins, some clients are accepted late who would have been refused, and the p99 wait went from 4.0 to 5.4 ticks.

Three more things were refused that need not be.

- **A relay that was catching up again** after a stall or a cut. Accepting takes a clock, a peer and the relay's own column, and it has not forgotten that. Only the submissions that sat through the stall are refused:
  their clients have gone, and accepting them put the p99 wait at 15 ticks.
- **A busy relay, when squatters had filled the pool.** It kept an equal share of the pool, and now keeps as much as it has of the rating.
- **After a shortage,** the window grew by a quarter a tick. It now doubles once receipts would have shown harm.

## What waiting lets the gate do

The spare was large because nobody could be refused after an overload, and crests spent it. With a queue to even out chance, it can be small, and a lease can be slow to rise.

- While an overload is recent, a rise counts only after six ticks, and a lease at most doubles in a tick. One relay's went from 9 to 148 when its peers were delayed for a moment.
- The spare is half a tick of the rating, where it was two and more.
- A row that is on its way counts at what gates could take, not at the level. That was up to three times too much, so each crest was repaid twice.
- A relay comes back with what it used to carry. It used to take the whole rating if the pool looked calm.

From the model of gates alone, one seed each. Before is the last gate; the `hasty` design there is the present one with no waiting.

| accepted in 10 s, or refused, % | 4,000 relays: before | now | 16 shards of 250: before | now |
| --- | --- | --- | --- | --- |
| waves of 3, with 4 ticks at 1.1 | 112-**132** | 109-**128** | 105-**126** | 105-123 |
| waves of 3, with 5 ticks at 1 | 111-**132** | 104-123 | 101-125 | 100-121 |
| waves of 10, with 5 ticks at 1 | 95-121 | 94-113 | 93-119 | 92-111 |
| waves of 10, with 5 ticks at 0.5 | **87**-113 | 94-108 | **85**-112 | 95-111 |
| 80% of the rating moves to a tenth of the relays | **2.0** | 0.08 | **0.69** | 0 |

Up to 1% of the items in those waves wait for over a tick, and up to 2.4% when load moves. At 64 relays, where `leastSpare` rules, the deepest waves still fall to about 89%.

## Options that lost

- **Newest first, always.** `busy-again.toml` refused 0.14%, and paused relays 0.9%. It is used only after an overload, when more wait than can be served. That about halves the share that waits over a tick in waves.
- **Keeping the level for a tick or two after the verdict,** or while a relay's own demand stays high, with clients waiting. Long overloads at 10 items/s passed 125% as often as before (113 to 118 of 200, against 118), and with two ticks a third of all runs had slow answers.
- **Waiting while a relay has no peer.** It saved two known seeds, and made a fresh one's answers late, where refusing was excused.
- **No credit for a relay that nobody hears in an overload,** since the others have shared its credit out. That mended 2 known seeds of 100,000 and eased 3, but broke a fresh one of 3,000 (basic 5401100): a link stays slow for a while after a delay ends, and refusals must not.
- **No spare at all.** Of 340 draws at 200 items/s, 7 refused late. With only `leastSpare`, the worst waves at 4,000 relays went from 128 to 127%.
- **A level even when the budget has room for all.** It is tidier, but a crest's first, low estimate then lets leases follow it: 136 to 140%.
- **Asking a builder for credit** was not built then. It [has been since](asking.md).

## No one builder sets a relay's terms

A relay believed its only builder, or the easier of two. One of four then had 25% of all items refused, or 158% of the rating accepted.
Now peers pass on what their builders say, and a relay's terms lie between two first-hand opinions, where most other builders put them. All three attacks pass.

- Counting **peers** failed: the liar's word came by several of them, and outvoted honest builders. Each builder has one vote.
- **A relay's own shard** alone can't be the judge. It can't tell whether the others are idle.
- Hearsay is a tick old and unsigned, so it may only choose between opinions that the relay has itself. The exception is a builder that goes on denying a calm.

## Not solved

- Ratings under 100 are no better. We blamed the few segments that a shut gate sends, [wrongly](asking.md#small-ratings-are-not-short-of-news).
- A hostile relay's refusals can keep an overload going, and shards that have no builder for over 7 ticks hold themselves to their last parts.
- `rateMargin`, `depthMargin`, `leastSpare`, `longRun` and the thresholds in `exceeds` are still from races.

## Wrong guesses

- *The refusals at full size are for credit.* The simulator's 556 are, at full size, but all in the first 10 s.
- *An item is demand when it is taken.* A lobby that empties then looks like a surge. It counts when it comes.
- *A node that has just started has a shortfall.* It made up for rows that it had never seen, at nearly twice the rating.
