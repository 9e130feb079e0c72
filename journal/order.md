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
