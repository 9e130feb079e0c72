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
Two formats were [unclear in the documents](#gaps-in-the-documents), and the decoder got one of them wrong.

Every other failure was the new checks' own, and each was corrected to what the documents say, on the same record:

| it failed | but |
| --- | --- |
| a chain that stood still with three builders down | The list of absences was read once, and was empty from then on. |
| a relay that linked to a removed key | It had been away or wiped, and hung up within a second of its start. The promise is of nodes that have heard. |
| a builder that reported a twin | It was paused while that relay restarted, and the tap had kept the dead process's hello for it. Only that case is now left out. |
| stories that never became final | They were `expired` after every builder had lost its disk, or `lost` after damage. Both are documented. |

With three builders of four on old disks and the fourth away for 6 s, the chain stood for 16 s. With all four wiped it stood for 13 s, and then named its loss.
`builders-disks` is not in CI: if its faults fall while a block is being agreed, the documents allow a halt that only operators can end.

## The saved verdicts

The scripts' verdicts at 2efa78f are in [outside-1.txt](results/outside-1.txt), and those at f6e32bd, after most of the corrections, in [outside-2.txt](results/outside-2.txt).
Those at 24b9e9e are in [outside-3.txt](results/outside-3.txt), and with a fresh seed in [outside-4.txt](results/outside-4.txt). Those at 78d4fcf are in [outside-5.txt](results/outside-5.txt) and [outside-6.txt](results/outside-6.txt). Two scripts were called `power` and `floods` then. Those at 4400c9d7 are in [outside-7.txt](results/outside-7.txt). Those at 79e6110b and two later commits, with fresh seeds and a second checker, are in [outside-8.txt](results/outside-8.txt). Those after the fixes of bugs 121 to 150 are in [outside-9.txt](results/outside-9.txt). Those at 569f1ecd with two seeds, and at a later commit with a third, are in [outside-10.txt](results/outside-10.txt). Those at f5820f50, which found bugs 197 and 217, are in [outside-11.txt](results/outside-11.txt). Those of every scenario at 9e12d21a, and of 36 scripts at a40f361e, are in [outside-12.txt](results/outside-12.txt). Those of every script, and of the timetables that CI does not play, at 8628e78f are in [outside-13.txt](results/outside-13.txt).

## Reviews of corrected checks

Each was reviewed by somebody who did not write it, and tried on seven saved records.

| correction | verdict |
| --- | --- |
| `owed_lookups` skips a segment that nobody announces after all relays died | **Stands.** The promise is about items, which `six_ticks` still follows into every life of every builder. It excused 3 lookups of 103 in one record, and none in the others |
| `clients.py` ends an overload at its last real send | **Stands.** Promise 5 is about the load that a network gets |
| `_unbroken_overloads` starts again after a second within the rating | **Right, but it passed what it had not seen:** one such second left 7 windows of 101 to judge. The relays are still not blamed, but `enough_was_seen` now fails that run |
| `few_refusals` left out sends that were a tick late | **Weaker, and undone.** It had no bound, and did not ask whether those sends exceeded the rating |
| `p99_wait` counted from the real send | **Weaker, and undone.** The target counts from the intended one. Stalls of the checker are still taken off |

The last two changed no verdict on those records. Each now has a forgery that only the strict form catches.

Later corrections are reviewed in [the journal](audit.md#a-third-reader). In one, `bad_input_is_rejected` takes `expires_too_soon` for a bad proof if the item really had under 3 s left, since the expiry is
checked first. A stalled client had sent one with 2.897 s left. A forgery with a millisecond more than the clocks allow is still caught.

`batches_are_kept` once failed for a batch that was not lost. With no chain, a wiped builder counts from 1 again; it was asked for its old batch 17 a moment before it sealed a new one.
A 404 now counts only if it was answered after the listing. Somebody else [reviewed that](reviews/changed-tests.md#the-fifth-version).

## Gaps in the documents

The formats needed no correction: the first decoder matched every vector, and the tap joined real nodes at the first try.

| gap | now |
| --- | --- |
| The stream opens with an `id` that has no event | in api.md |
| What a node answers before it is ready | it now answers `not_ready`, and api.md says so |
| A builder also tells stories, though only of what it holds; the OpenAPI document said so, and api.md did not | in api.md |
| A restarted relay may carry an item again in a new segment, even one that was included meanwhile, and builders announce it again | in api.md |
| A segment's digest leaves out the term, as well as the key, if that is 0 | in protocol.md |
| A change that vacates a seat has no `dial_key` at all, and a decoder must tell that from the `member_key` | in protocol.md |
