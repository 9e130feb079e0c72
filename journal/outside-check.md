# The outside check, extended

Review had found a fork, a silent loss and three ways to stop the network, all in what the outside check listed as not checked. So somebody who had read only the documents extended it there.
[Its README](../conformance/README.md) has the scenarios.

## How to do it from outside

| fault | chosen | rejected |
| --- | --- | --- |
| a hostile member | The tap already had every key, so it speaks for one, and an honest process behind it keeps the links alive. Each trick is about 15 lines. | A second node in Python: the overlay, the clock and the chain would all be needed before the first lie. |
| a power cut | A seccomp filter hands each sync to the checker, which keeps a copy of what was synced. The binary is the real one, and no privilege is needed. | A loop device or FUSE needs root. Tracing shows an order of calls, and not what survives. |
| a wrong clock | An overlay of Go's `time.Now`. | Go asks neither libc nor the kernel, and time namespaces don't move the wall clock. |

## Can it fail?

Each check catches a doctored record on every run. Two bugs were also planted in the node, and `power` was played. An answer before the sync failed `no_success_without_a_sync`.
A log whose folder is not synced failed `never_denied`, `six_ticks` and `included_in_two_blocks`. Killing a process could have shown neither.

## What it found

**A new builder is away for longer than it says.** In `roster` a builder is replaced, and 15 s after its start another is killed. In five runs at 8ca9cc1 the chain then stood for 13.7 to 15.6 s, with one builder of four down, and the worst failed `chain_goes_on`.
The new one was ready, and its status showed it voting, after 4 s. But it voted for no block for 23 s, while it fetched 30 notices and batches, four at a time, each on a new connection over round trips of up to 200 ms. A full horizon has 65.
The guide told operators to go on once it was ready. Its status now says `not voting` until it has them. **The fetching is no faster, so the scenario is unchanged, can still fail, and is not in CI.** Asking for many heights in one call would cure it.

No answer was wrong, and no item was late or lost beyond what the promises excuse. Four harsher mixtures were played once each, with the same result: nine power cuts in 45 s, cuts while syncs hang, damage at all four builders, and wrong clocks and a power cut beside hostile members.
Two formats were [unclear in the documents](../conformance/README.md#gaps-in-the-documents), and the decoder got one of them wrong.

Every other failure was the new checks' own, and each was corrected to what the documents say, on the same record:

| it failed | but |
| --- | --- |
| a chain that stood still with three builders down | The list of absences was read once, and was empty from then on. |
| a relay that linked to a removed key | It had been away or wiped, and hung up within a second of its start. The promise is of nodes that have heard. |
| a builder that reported a twin | It was paused while that relay restarted, and the tap had kept the dead process's hello for it. Only that case is now left out. |
| stories that never became final | They were `expired` after every builder had lost its disk, or `lost` after damage. Both are documented. |

With three builders of four on old disks and the fourth away for 6 s, the chain stood for 16 s. With all four wiped it stood for 13 s, and then named its loss.
`builders-disks` is not in CI: if its faults fall while a block is being agreed, the documents allow a halt that only operators can end.
