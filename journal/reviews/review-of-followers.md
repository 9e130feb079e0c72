# Review of followers, and of held answers

A model that wrote neither tested them, on real processes unless this page says otherwise: 4 relays, 4 builders, the `free` prover and 200 items a second, on four shared cores.
**No final answer was wrong.** It found four bugs, all closed: [1500](../bugs/bug-1500-a-replaced-amendment-halts-a-follower.md), [1501](../bugs/bug-1501-a-follower-is-ready-behind-the-chain.md),
[1502](../bugs/bug-1502-no-attestation-at-a-followers-follower.md) and [1503](../bugs/bug-1503-old-batches-are-given-up.md).

## Followers

[conformance/followers.py](../../conformance/followers.py) runs four: one of the builders, one of that follower, one of a lying proxy alone, and one of the proxy and two builders.
It records 14,000 to 31,000 answers in a play, and every stream, and checks them against a builder's chain. These are the promises that it takes from the documents:

- `included` has the right height, and `never` and `expired` are of no included item, in fates, stories and events.
- A 404 or a list rules out no included item by its `searched`. The pool and then the list miss no replicated item.
- Batches and their pages equal a builder's. Evidence verifies as final. No item of a refused submission is included.
- Between gaps a stream has every batch in turn, as it was decided, with each item announced and then included. Every announced item ends.
- With honest upstreams, nothing is denied or called pending once its batch has been final for 5 s.

| play | faults | outcome |
| --- | --- | --- |
| `disks` | each follower is killed and paused, and its disk is empty, old, full, and damaged both at rest and in use | bug 1501 |
| `network` | upstreams are killed, paused and emptied; two halts; all builders are emptied | held. A full disk was added for bug 1501, and fails without the fix |
| `roster` | all four builders are replaced in turn | bug 1502 |
| `replaced` | builders forget batches that no relay witnessed | bug 1502 |
| `lost` | builders and relays lose every batch so far | held. A follower that was made to ignore its holes said `never` wrongly 2,008 times, so the check sees that |

The proxy flips bits, cuts answers short, replays them, hangs, says 404 or 503, freezes the chain, withholds amendments, speaks for another network, and drops, shuffles and falsifies frames.
The first four plays passed after the fixes. The script's last checks were changed once: they ask again after one 503, since damage shows only when a file is read, as in bug 733.

The commands of the recipes' page passed against a follower alone. Beside 400 watchers of quiet accounts, a builder's subscriber was 0.01 s late at p99.

**Not played:** pruning, checkpoints, TLS, wrong clocks, and cuts by lost packets, for which pauses and the proxy stand in. The proxy can't get a replaced batch, so only tests in virtual time serve one.

## Held answers

| trial | outcome |
| --- | --- |
| 14 items, held and polled side by side at relays, a builder and followers, for three of them with a builder paused | No held fate came over 5 ms after the polled fate. A story came up to 235 ms after |
| 700 waiters at each node | A relay or a builder answered 188 at once, and 512 within 0.33 s of the ending. A follower held all |
| a halt during the hold | Answers came within 0.01 s of 4 s or 30 s. One relay's story of another's item came after 4.41 s. The guide now says so |
| a node is stopped | It answered within 1.5 s |
| nginx and HAProxy | They passed holds of 30 s. HAProxy gives a 502 once it marks the builder down, as its file asks |
| 160 calls that pay, half in Go and half in Python, through two halts, emptied followers and the proxy | Each payment is in the chain once, after 23 items that expired. Six calls ended with an error, all at the follower with only the proxy. Three of those errors were read, and say that the fate is forgotten |

`Prefer: wait="2"`, and a wait with parameters, are ignored. Builders hold no story, and a follower none of an item that it did not pass on, which was not promised.

## Changed tests

| test | verdict |
| --- | --- |
| `TestAGatewaysSettingsMeanTheSameInEachPlace` | As strict: it prints one more field |
| `TestSearchesRestForLongerThanTheyWork` | As strict: four heights keep it at four reads |
| `TestEvidenceFromAPrunedBatchIsNotFoundThoughItsTreeIsKept` | As strict, on a fuller rig |
| `TestStreamsEndOnlyOnceABuilderIsNeitherReadyNorCovering` | As strict, with the same times |

Without the check of an attestation's signatures two of the follower's tests fail. Without the wake at an ending, `TestHeldFatesAreToldAtTheEnding` fails.
