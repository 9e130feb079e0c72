# Bug 82: in a shortage, items are late and answers take over 2 s (open in part)

Three causes are mended. Each has a scenario in `scenarios/regressions`.

| scenario | cause | fix | before and after |
| --- | --- | --- | --- |
| `builders-on-thin-lines` | The first step of shedding does nothing for a line that is full inwards, and the next waited two ticks more. | While Beats queue, each tick is a step. | 2 seeds of 6 failed; none |
| `builders-short-upwards` | Only what came in was watched. | A builder times its own Beats by their echoes. If their wait has grown twice in a row on the way to most builders, it exports nothing for 40 ticks. | 6 seeds of 12 failed; none |
| `seed-3046646-starved-relays-answer-late` | A starved relay read a submission 1.7 s after it was sent, and then let it wait 1.25 s for room. | That wait counts from when the client says that it sent the item. | 122 late answers; none |

**Cost.** A builder may go 20 s without exports after its line has cleared, while the mesh carries its feeds' items. A client whose clock is 0.1 to 2.1 s behind waits less for room, or not at all. One that doesn't say when it sent an item gains nothing.

**Tried, and failed.** A full uplink as one more reason to shed: that also gives exports a tick longer to come, when there are none, and 4 seeds of 6 failed. Taking feeds back later after each relapse: no better on the thin lines.
Muting for 8 ticks only: each return to exports fills the line again, and shows only after a round trip through its queue.

**What is left,** each with a scenario in `scenarios/open`:

- `a-builder-too-thin-for-the-exports`: the others' exports alone are more than its line carries, and it has no way to refuse them. **Left to try:** say that it is not ready, which the targets allow; or unsubscribe from builders, and take one patch a tick.
  Of the first 40 seeds of the search's `wide` family, 28 and 35 fail, as they did before these changes. In each, one builder has a line of 25 and 12 Mbit/s. They have not been traced.
- `seed-3045076-starved-relays-are-late`: relays that are starved as an overload begins accept more than they deliver in time. It has not been traced.
- `builders-short-upwards-for-longer`: an uplink that is short for over 20 s fills again at each return to exports. **Left to try:** return to one builder at a time.

**Attacked** by someone who did not write it, who found that last case. With uplinks short for 68 s, three seeds of six fail, with 158 pairs late or uncovered. Before the fix four did, with 2,198.
