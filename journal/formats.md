# Which folders does a node open?

**The problem.** The corrections changed the signed header, the checkpoint and the stories, and left `store.Format` at 1 and the protocol at 3. The changelog said to start
from a new genesis, and nothing enforced that. Run on the folders of 2efa78f, dc2b026 took every notice for damage, removed them, and said 404 of a final item. Going back did not
restore them. Its nodes also banned the old ones for "bytes that are no message". Nothing had ever opened an old folder in a test.

**The missing invariant:** *a node writes nothing to a folder until it knows that it can read it.* A checksum that holds over bytes that don't decode is not damage.

| option | why not, or why |
| --- | --- |
| Convert the folders of 2efa78f | Impossible. Builders signed the header's hash, and the header has gained a field. |
| Refuse everything that is marked 1 | That refuses dc2b026's folders too, which must open whole. |
| Tell them by a file's name (`chain/consensus/wal`) or the length of `STOPPED` | Each covers one role, and `STOPPED` is missing after a kill. |
| Refuse any notice that is intact and doesn't parse | It would also keep a node down for a notice of a replaced roster, or one that a bug wrote. |
| **Put the missing 16 bytes in, and see whether the settlement then has its header's hash** | Chosen. It needs no old decoder, and can't match by chance. A relay with no chain has no notice, and is told by a checkpoint that is intact and doesn't decode, which was fatal already, but only after the folder had been written to. |

A folder that passes is marked as format 2 before anything else is written, so dc2b026 refuses it from then on. The mark is now replaced by a rename: it used to be truncated first, and a full disk would have left no mark at all.

The protocol is 4 and speaks no 3. In 3 a relay's answer waited for its peers' receipts, which 4 doesn't send, so a mixed network would answer nobody. The handshake already refused peers with no common version, with a reason and no ban.

**Measured,** on real processes, with seven nodes and one final item, one run each:

| folders of | before | after |
| --- | --- | --- |
| 2efa78f | 6 of 7 nodes ran; the final item was 404 | none ran; 0 of 148 files changed |
| dc2b026 | | all ran; the item is final at its old height |

[The saved networks](../internal/node/testdata) are the test. They run in virtual time, since their items' expiries and genesis's trusting period are fixed dates.
