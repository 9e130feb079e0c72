# One relay's items in order

**The problem.** An exchange that sent 5,000 withdrawals to one relay had 294 included after a higher nonce. A ledger that skips any nonce but the next would have executed 2.
A builder fetches a backlog youngest first, and a proposer may take any segments. So even a sender that waited for each answer had no promise.

| option | verdict |
| --- | --- |
| Honest proposers take each relay's segments in order | A proposer can't tell a missing segment from an idle tick, and a hostile one is not bound. |
| A voter refuses a block that passes over a segment which it holds | A hostile relay gives an old segment to all but the proposer, and fails every round. Counting only segments that voters have had for six ticks leaves out the usual case. |
| No batch takes a segment older than one that is included | It loses the older one. |
| A builder covers a segment only after the one before | The promise would have no exception. But new items would wait behind a whole backlog, against promise 3. |
| A pointer in the 16 bits of the demand | No format changes. But one pointer is not enough: when a short-lived segment expires, nothing ties its successor to the segment before. |
| **Links in the segment, each with a time** | Kept. A voter needs only the names in recent batches. |

None but the last was built. The verdicts are by reasoning.

**Order against inclusion.** A builder may have B, while A went with its relay's disk. No voter can tell that from a proposer that hides A. So either B waits and may expire, or A can be overtaken.
Inclusion was promised first, and so it wins: a link to a segment that is not known to be replicated ends two blocks and a timeout before the new segment's first expiry.
The price is that any client's short-lived item frees a hostile proposer from such links. A sender that waits for `replicated`, the default, is not affected.

**A wrong guess.** That margin was three strides at first, and the audit allowed no exception. With blocks of 4 s those are 17 s, so items that live 10 to 20 s had hardly any link.
Of 136 simulated scenarios three showed overtaking, of 12 to 26 items each: one with censors, and two with starved relays. The margin is now the least that leaves two blocks, and the audit counts the exception apart.

**Why a switch in genesis.** Links are in the digest, so an outside prover or verifier must read them. An older network keeps its formats until its operators turn them on. Voters check links in any case, so the switch need not be in the network's ID.

**What a hostile relay gains.** It can link to a segment that doesn't exist, and so keep its own segments in every pool until they expire. Its rivals could stay as long before. It can fail no honest proposal, since the proposer asks the same ledger as the voters (`TestLinksFailNoProposalAndKeepEachOriginInOrder`).

**Attacked** by someone who did not write it. Each test failed before its mend.

| how a link stranded an item | mend | test |
| --- | --- | --- |
| A hostile builder passed on B and not A. B was told as `replicated`, its relay died, and B had only its last seconds. | A builder vouches for B only after A. | `TestAReplicatedItemWaitsForNoSegmentThatOneDiskCanLose` |
| A thief left a segment that no proposer takes, and the seat's next key linked to it. | A relay links only to its own key's segments. | `TestASeatsNextKeyWaitsForNoSegmentOfTheLast` |
| A twin's segment that waited for a lost one kept the other twin's out of every block. | A segment that must wait claims no name. After 20 ticks it is listed to the other builders, which shows its rival up. | `TestASegmentThatMustWaitKeepsNoRivalOutOfABlock` |

## Links only to replicated segments

**The problem.** The design above kept neither promise whole. A `logged` item whose predecessor was lost waited until its last seconds, so it could expire after many honest blocks, against the fault model's row on time.
And the last call let 121 items overtake after a plain cut, on real processes. It also made new items `unconfirmed` behind a backlog ([bug 406](bugs/bug-406-vouchers-wait-for-a-late-backlog.md)), and needed a guess at which segments a crash had lost (bug 491).

**Both can't be kept for `logged` items.** A builder has B and lacks A. If A went with its relay's disk, B must be included; if the relay is only cut off, B must wait. No builder can tell which.
The only way out is that nobody ever has B without A.

| option | verdict, by reasoning |
| --- | --- |
| B leaves its relay, or is covered, only with A | New items wait behind a whole backlog, against promise 3. And a hostile builder can still pass on B alone, so each node would have to refuse B. |
| A link to an unreplicated A that ends after six ticks | It keeps order while promise 3 holds. But blocks of 1 s give two honest ones in that time, and short-lived items need the last call again. |
| Link to every replicated segment | After a cut, 200 segments that don't link to each other become replicated at once. A segment has room for ten links. |
| Link only where a quorum has vouched | Then the default answer would not be enough for order. |
| Link only where a client asks, with `after` | A client that names many segments could hold up the others' items. And a plain client would get no order. |
| **Link to each segment that is replicated within six ticks, or while its client still waits** | Kept. |

So order is promised after the answer `replicated`. A relay takes `after=A` only if it links to A, or a batch has A; otherwise the client waits for A's batch. That holds whichever answer the client asks for.

**Can B still wait for A?** Only if no honest holder of A is in reach. Over a third of the builders vouched for A, so over a third are then hostile, wiped or away.
Those that are away make no block, and hostile ones could as well halt the chain until B expires. Any link at all has such a case.

**Restarts.** A restart puts the log's items in a new segment, before any voucher has come again. So each record of the log names the replicated segments that it follows, at about a byte each beside a proof of 128 KB.
An item that is sent after a restart has no link to one that was answered before it. That would take a sync before each answer, and `after` covers the case by refusing.
Nothing links to an unreplicated segment, so the guess of bug 491 is deleted (`TestNewItemsWaitForNoSegmentThatACrashHasLost`).

**Three mistakes in the first version.**

- A restart linked to whatever the log named. That segment may be in no checkpoint, and go with the builders' disks. Its own items, which came back from the log, then waited for it until they expired.
  The outside check's `every-copy-of-a-batch-is-lost` led to it. A relay now links only to a segment that it holds, from its checkpoint or its peers (`TestARestartLinksToNoSegmentThatTheRelayLacks`). Otherwise the items keep only the order of the log.
- A proposal has room for some dozens of proofs, and leaves out a young segment that none of those reaches. Links had kept its successor out too. Without them 2,757 items overtook in a healthy simulated `large` of 640 relays.
  A proposer now leaves such a successor for the next block, unless the successor is owed or would expire.
- A record named only the segments that needed links of their own. If the crash took one of those, the earlier segments that it implied had no link (`TestARestartKeepsALinkThatALostSegmentImplied`, by someone who did not write the code). A record now names them all.

**A third mistake** lost items. After a crash a hostile builder gave the relay B's segment back, but not A's, whose honest holder had been wiped. The relay put A and B in a new segment that linked to B's, and so waited for A's until B had expired.
A relay now links to a segment only if it also holds all that the segment waits for (`TestARestartLinksToNoSegmentThatWaitsForOneWhichTheRelayLacks`).
