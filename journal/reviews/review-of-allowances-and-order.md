# A review of allowances, order and joined searches

A reader who wrote none of this code went over each change to the product since e9d4227. The aim was a lost item or a wrong answer within the fault model, or lateness that adds work.

## Finds

| what happened | fix | test |
| --- | --- | --- |
| **A loss.** A twin's bundle was within its allowance, and was in none of 26 honest blocks. See below. | A relay signs what passes its claim as excess. [Bug 520](../bugs/bug-520-large-orphans-are-late.md) is left. | `TestHostileClientsSpendNoAllowanceThatAReplicatedItemNeeds` |
| **A loss.** After a crash, a hostile builder gave a relay back only the later of two segments. The relay linked to that one, so its `replicated` items waited for the lost one until they expired. | A relay links only to a segment whose predecessors it holds. The reader made this fix. | `TestARestartLinksToNoSegmentThatWaitsForOneWhichTheRelayLacks` |
| **A wrong order.** A restart kept only the ties of the log's last record, so an item could overtake one that was in a checkpoint. | Each record names all that it follows. | `TestARestartKeepsTheTiesOfEachRecord` |
| Sixteen joined searches read 32 notices in one turn at the disk, where one search read 2. Each read verifies a commit, and each relay's search waits for a turn of every hostile builder. | The searches of a turn share their notices. The reader made this fix. | `TestJoinedSearchesReadNoMoreNoticesThanOne` |
| [Bug 560](../bugs/bug-560-an-item-waits-for-one-out-of-reach.md): a delivered item expires behind an earlier one that no honest builder has. | **None.** | expected to fail |
| [Bug 561](../bugs/bug-561-a-busy-relay-returns-late-at-a-long-tick.md): a busy relay takes 12 s to return with a tick of 3 s. | **None.** | expected to fail |
| [Bug 562](../bugs/bug-562-excess-is-unconfirmed-under-attack.md): since the first fix, a gateway that restarts under attack has more requests end `unconfirmed`. | **None.** | expected to fail |

**Spending a twin's allowance.** No other origin can use an origin's room, but its own clients can. After a builder has vouched for the bundle, hostile clients send the twin three more.
A hostile builder bequeaths those before any block shows the twin up, and no heir can tell that nobody vouched for them. In virtual time, with 13 hostile builders of 40, once each:

| hostile relays | they first use up | hostile bundles | blocks after the one that shows the twin up |
| --- | --- | --- | --- |
| 25 | nothing | 0 or 1 | 2 |
| 25 | the common room | 1 | 2 |
| 25 | that, and their own allowances | 1 | 1 |
| 25 | the same | 3 | 7 |
| 100 | the same | 3 | not in 25, when the test ran out of proposers |

**After that fix,** the twin's bundle was made excess, and given to 14 honest builders. The hostile builders told one of these that they held it too, so that builder vouched.
Six bundles from hostile clients first put the twin last among the origins. The bundle then took 6 more blocks, or 24 s, with 100 hostile relays and with 400. Without those six it took 1 and 3.

**What is left of bug 520 is a loss within the fault model,** in the sense that bug 405 was one. A twin, a cut or a restart, and the hostile nodes are all allowed, and a `replicated` item can expire while honest blocks go by.
The row on time excuses that only because the item was never delivered. We did not reproduce the cases with a cut or a restart. The cut [was reproduced later](../bugs/bug-520-large-orphans-are-late.md).

## Tried, and held

- **A block that is locked across the upgrade.** Real processes were killed while two builders of four were locked on the next block, and started again with today's program. A new item was final within 6.3 s each time: four times from e9d4227, and three from dc2b026.
  Items were being sent, but we did not check that each locked block had any.
- **Hostile nodes, bundles and restarts together.** In 24 simulations a gateway took 2,700 items a second, 70% in bundles. It restarted with up to 18 other relays of 60, and in some with a builder.
  Six relays and one or two builders of seven were hostile, with each kind of attack but `garbage`. Twenty-three passed. The other had three builders silent or down, and 1.4% of its requests ended `unconfirmed`, which is bug 240.
  At a77c3d92 that one had 3.1%, as it had at the commit before, and two more failed by bug 562. None lost an item or gave a wrong answer.

## Only read, and nothing found

| what | why it holds |
| --- | --- |
| Bequeathing included segments again, to spend an honest allowance | Builders keep notices for a horizon, however quickly blocks come. |
| A notice without checks, from a hostile proposer | Voters derive a head with checks. Only a block that a quorum has prevoted for can lack them. |
| Repeats while a lost batch comes back | Tags make repeats only at or below the head's loss, and relays ignore those. |
| An unwitnessed batch that takes a builder out of the exit queue | It counts as seating that builder, so the relay has no lease. |
| A wrong 404 or `never` from joined or hasty searches | Each denial's MAC binds its own search, and a quorum is still needed. |
| Hostile builders that keep an honest one unready | A builder that has feeds waits for the others for 5 s at most. |
| Rescues as extra work | They add at most a quarter to an export's spare room. |
| The warm-up of credit, and the larger pool | No other node grants a relay more credit than before. |
| Early refusals | The rest of the upload is read within the server's deadline. |
| Vouchers, replicas, backfill and slots | Their invariants hold as written, as far as reading shows. |

## Not reached

- Hostile nodes on real processes, and anything at full size.
- The fix of bug 464 was only read. So were paced beats and the starved relay's rest.
- No attempt with a tick of 1 to 3 s set off a warm-up, so its 7 s are untested there.
- A proposer that matches another's item to a tag, in a batch that is then lost, still costs that item. By calculation that takes about 2^49 hashes within one turn.
