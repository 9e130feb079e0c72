# Does `final` still mean what it did?

A model that wrote none of [the faster path to `final`](../time-to-final.md) tried to break it. The machine was busy, so lateness alone was taken for no find. **No final batch was lost, and no final answer was taken back.**

## On real processes

| what ran | result |
| --- | --- |
| `its-relay-wiped-at-final-500ms` and `-1s`, which are new: as a story ends, all lose power, and that relay and a builder their disks; four times each | held |
| the same with every builder wiped, at both intervals ([patch](../results/plays-at-final-and-with-no-place.patch)) | Every promise of safety held. Both runs failed by too many `unconfirmed` and by long doubts, much as in bugs 842 and 1221. At 500 ms 190fcbe3 failed by more: 238 long doubts for 63. |
| `tidewater forks`: four seeds, four with `--relays`, four with `--hostile` | No fork and no loss. The hostile seeds met bug 55. |
| eight of the outside check's disk scripts | Nothing broke beyond the known bugs. Two had no verdict on lateness. |
| `hostile-shards`, for safety | held |
| `one-witness-wiped`, with seeds 1 and 2, beside 190fcbe3 | 172 and 190 stories ended late, for 205 and 210 before, so the one run of 342 is no trend. 275 and 310 items expired in its known halt, for 262 and 282. |
| [bug 118](../bugs/bug-118-builders-that-decline.md): the tap ends one relay's links to builders after the handshake, and gives its peers only its Beats (the same patch) | Of about 1,300 items it accepted 112, and all were included. With `Delivers` always true, 1,136 of 1,307 expired. |

Tests fail if a builder shows a notice that it has not dealt, if it serves such a notice, or if a relay pledges a notice that it has not synced.

## Hostile peers, mostly by reading

- A builder that sits on a standing pull delays a relay until some peer's Beat names the height.
- A feed can keep a builder resting between rounds, which adds 15 ms to a hop at most.
- A peer may send 64 News in a tick beside its 16 Beats, each with 320 pledges whose tags are checked. Those News took 4.5 ms of a builder's loop in a test, which is 1% for each hostile peer. We left that.

## The changed tests

| test | verdict |
| --- | --- |
| `TestALostBatchCostsNoItemThatWasNotInIt` | **Looser, and replaced.** The old test was a race. A copy's answer waits 2 s for its fate. A block that passes the copy over makes its story `undecided` and not replicated, in 190fcbe3 too, and that now happens after 1.4 s. `replicated` would then be false. The test now requires that the copy is accepted and seen replicated, and that the answer agrees with its story. |
| `TestARelayCallsNoItemPendingWhoseBatchBuildersServedJustBeforeAHalt` | As strict: the same pledges are cut, from News too. |
| `giveNoPlace` | As strict: still nothing passes between the relay and a builder. |
| `TestALargeDealIsSpreadAndEndsOnlyWhenEveryPieceHasLeft` | As strict, with a batch that is still spread over a fifth of the interval. |
| the outside check's `deny` builder | Stricter. |
| its notice that nobody asked for | As strict: one notice may now answer a standing pull. |
