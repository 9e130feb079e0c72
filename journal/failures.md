# A failing prover, an unconfirmed clock, and a key that runs twice

Three findings of one review. In each, the node took "I can't tell" for an answer.

## The prover failed, or the proof is invalid?

The stand-in never fails, so every error of `proof.System` was read as a verdict. One error at a restart deleted an accepted item for good. Others would have banned an
honest peer, told a client `bad_proof`, or panicked. A real prover is another process, and does die.

- **Which is the default?** With a sentinel for failure, an adapter that forgets to wrap one error deletes items. With sentinels for verdicts, it only retries too much.
  So `proof.Failed` is every error but the five verdicts.
- **Undo the work, or repeat it?** A relay offers its set before the fold ends, so a failed fold can't be taken back without a new message. `core.Retrier` runs the same task again at each tick,
  which makes a failing prover a slow one, and slow provers were handled already. Requests that somebody waits for (a check, a seal, a proposal) are refused instead.
- **When is a node not ready?** Only when work on inputs that it has verified fails. Otherwise a proof crafted to crash the verifier would let any client or peer take a node out of service.
  A peer's proof is checked again at the next tick, and only its newest, so nothing queues.

`TestEveryNodeResumesAfterItsProverFails` fails checks, folds or both for 12 s, at an item's relay, its peer or the builder, from each tick of a checkpoint's period.

## What confirms a clock?

A beat gives a range for the peer's clock, as wide as the round trip. We counted a peer as agreeing unless the range *excluded* our time, so a long enough delay confirmed anything.
Random scenario 701098 started a builder 2 s ahead with its sends 2 s late, and it sealed a batch 2 s off.

A peer now confirms, denies or says nothing. It confirms only if the *whole* range is within 450 ms: a batch may be 1 s off, a seal may take 500 ms, and 50 ms is left for the peers' own error.
Confirmation is kept through later delays, since the steady clock doesn't need peers to stay right. The same mistake was in two more places: following a jump of the wall clock, and slewing
towards it. Both now need the new time to be confirmed. `TestReview` had a case that expected peers 4 s away to confirm a clock; it now expects the opposite.

The price is that a node which starts over 450 ms from most of its peers, one way, is not ready until that ends. Of the random scenarios 1 to 1,500, only 179 fails, as it did before.

An unconfirmed relay also dropped no rows, so after 128 s it offered 257 and every peer banned it. Dropping by its own clock would let a clock that is minutes ahead delete its accepted items.
It drops by count instead: the oldest rows, once it has nearly as many as an offer allows.

## Who notices a twin?

Two relays with one key both accepted, 10 of 296 items expired, and nothing warned.

| sign | result |
| --- | --- |
| a proven segment in our column, newer than our start, that we did not make | Built first, and removed. With both twins offered items for 60 s, **neither noticed**. We think that both fill the same names, so that neither pulls the other's. It would also miss builders. |
| a peer sees one start's TLS certificate come back after another's | Noticed in the same run. It needs no message, and only the key's holder can cause it. But it alerts the wrong operator. Kept. |
| a peer tells us so | Not built: a hostile peer could page anybody. |
| **call our own address in the roster** | At most one twin listens there, and the handshake shows each to the other. It works for builders and idle relays. |

A twin is reported and not stopped. Neither can know which of them is meant to run, and if both stopped, a stolen key would be a switch.

## Honest segments shed for good

Forty relays were busy, idle for five minutes, and busy again, and 12,105 pairs were never covered (`busy-again.toml`, simulated). A relay's gate takes up where it left off, however
long ago that was, but its peers' memory of its demand faded, so they took it for a flooder. Now silence fades nothing, and the scenario passes with a worst pair of 2.9 ticks.

That mends this cause only. A relay that restarted during the silence has no memory at all, and a segment once shed is still never fetched.
