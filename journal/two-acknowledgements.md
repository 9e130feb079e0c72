# Two acknowledgements

## The problem

One answer had to do two jobs, and did neither. It waited for two peers' receipts, so it missed the bound of one tick ([bug 102](bugs/bug-102-acknowledgements-take-over-a-tick.md)).
And two receipts can both be lies ([bug 25](bugs/bug-25-one-disk.md)). Only over a third of the builders, or over a tenth of all relays, can't all lie, and their word takes two or three ticks.

So the client chooses, as in Kafka's `acks` and MongoDB's write concern. `logged` is the relay's own sync. `replicated` is the default, since a loss under default settings is a fault.

## Decisions

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| the status of `logged` | 202 | 200 | A program that knows only 200 can't take the weaker answer for the safer. |
| how a client asks again | `replicated` in the story | a second endpoint; a long poll | Stories already have a route, a stream and a bound on their cost. |
| the flag after a restart | vouchers are asked for again | saving it | It needs no format. The price is [bug 241](bugs/bug-241-old-items-are-told-as-replicated-late.md). |
| a decided batch | counts only once it is witnessed | counting it at once, as we first did | Builders drop its segments, so no more vouchers come. But they also delete a batch that is replaced, and [a review](reviews/review-of-replicas.md) lost an item so. |
| a resend's proof | is not checked | checked among the wasteful | The ID is the body's hash, and a good proof of it is on the disk. An unchecked proof is never logged: if the first copy is lost meanwhile, the resend is refused. |
| who ends the wait | the relay at 1.9 s, and the API 25 ms later | the relay alone | The API knows of the sync, so a stalled relay's client hears `unconfirmed`, and not `timeout`. At a long tick only a logged item gets the longer wait. |
| when a wallet tries another relay | 20 ticks after sending, or half of the item's spare life | two ticks, with uploads between; seven | A second relay's copy adds work just when the network is late. |

## How long to wait

`sharded-quarter`, simulated, one run each:

| machines | the wait ends at | `logged`, p99 | `replicated`, p50 / p99 | unconfirmed | refused in all; the bound is 0.1% |
| --- | --- | --- | --- | --- | --- |
| one for each node | 1.75 s | 9 ms | 968 / 1,415 ms | 0 | 0 |
| 32 of 8 cores, as they come | 1.75 s | 19 ms | 1,228 ms / unconfirmed | 1.29% | 0.58% |
| the same | 1.9 s | 19 ms | 1,224 / 1,766 ms | 0.15% | 0.064% |

The runs on 32 machines are void, since a quarter of their pairs are on short machines. The shares leave those machines' clients out.

The old wait left 250 ms of the 2 s for the upload and the reply, and on busy machines that cut off the tail. 100 ms is enough in the simulator. A real machine that stalls for longer than that just then breaks promise 5,
so a relay that has been woken over 50 ms late in the last 2 s keeps the old margin. That changed nothing in the last row. No run on rented machines has tried the new margin.

**What catching up costs.** A relay that can't yet tell a new item from an included one says `unconfirmed` until builders have searched. They can't while they are unsure of the chain: before a launch is over, or after every node has restarted and until the next block.
In the outside check's `chain`, on four starved cores, most requests for `replicated` ended so for the ten seconds after all nodes were killed. `logged` succeeds meanwhile.

## The audit

The bound is that 1% of a run's requests may end unconfirmed, and 0.1% outside repair. We take the share of the requests for `replicated`, which is twice as strict as the share of all.
A builder whose disk is full counts as down for "too few builders", since it can't sync.

Small networks miss that bound, and `starved.toml` does too: [bug 240](bugs/bug-240-too-many-unconfirmed.md). Three ways to keep the gate useful were weighed.

- Excusing those requests in the audit would have let a run pass that misses the bound.
- A mark in each scenario must fail exactly, and one request in a hundred comes and goes with any change to the protocol. Searches have no files to mark.
- `--known-bug 240` leaves the verdict at `fail`, and changes only the exit code. It hides no item that was prompt, outside repair, with no shortage or delay. That was chosen.

## Wrong guesses

- With [bug 19](bugs/bug-19-expired-of-an-included-item.md) mended, 17 of 180 searched seeds left too many requests unconfirmed, and 1 without the mend. We blamed the pace of searches.
  The cause was the simulator: its builders kept no batches unless a disk was lost, so they could answer no search after a plain restart. With batches it was 3 of 180.
  That probably also explains much of the 14.6% of refusals that the same mend had cost in an earlier trial.
- The lab's clients first recorded every story that they heard by ID, and the audit found final answers that changed. It was comparing what a client is told with the relay's inner story, which waits for the disk.
- The lab's first `resend` made `stolen` collapse on 32 real machines, and the simulator showed none of it. Each try was signed and proven again, in the queue of first sends, so the generators fell 11 s behind.
  Tries went only to relays on the generator's own machine, so a short machine got three times its load. And they went on until 3 s before the expiry, where a relay with 10 s blocks wants 13, so 7,818 were rejected.
  A client now proves once, knows relays anywhere, and stops where the wallet does. Nearly half of the requests were unconfirmed in that run, which is why a wallet now waits 20 ticks before it tries another relay.

## A gateway's answer

Behind a gateway that answered 504 with `{"code": "gateway_timeout"}`, the Go wallet reported a plain failure for an item that was included. It listed the codes that leave the fate open, and took any other for a refusal.
Each client now lists the codes that close it, and requires a node's `type`. A 200 must hold a story with the item's ID. The three lists are copies, since each client stands alone; a code that one lacks only makes it more careful.
No client can see through a gateway that retries by itself and passes on the second relay's refusal.
