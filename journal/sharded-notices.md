# A notice for each shard

**The problem.** A rated notice is 373 KB, of which 283 KB names the batch's 68,000 segments. A relay in one of 16 shards holds a sixteenth
of those, yet would pull, pass on and keep all the names. That also grows with the network, which is what shards are meant to stop.

| option | bytes to a relay, each block | |
| --- | --- | --- |
| the whole settlement | 373 KB, measured | |
| **its shard's part, with a path to the head** | **109 KB, measured**: 90 of commit, 18 of part, and 224 B of path | chosen |
| a hash of every part in the head | the same, with 512 B for the path | The head would have no fixed size, and every verdict and piece of evidence would carry them all. |
| a commit for each shard | the same, less the path | Sixteen times the signing, and no longer CometBFT's own commit. |

The measured rows are `BenchmarkRatedNotice`, with a stand-in commit of the real size. The commit was already cut to a bare quorum, 27 of 40 signatures.
It is now 83% of a notice, so there is little left to gain until post-quantum signatures can be aggregated.

- **The tree always has 128 leaves,** the most shards there can be. Four levels would do for 16, and save 96 bytes, but then no notice could be read without its genesis.
- **A relay insists on its own shard's part.** Another shard's is just as true, and verifies. A hostile peer could pass it on, and the relay would take the
  height as done, settle nothing, and carry a block's segments until they expire. `TestAnotherShardsNoticeCannotPassForAnEmptyOne` plays that.
- **Repeats needed nothing new.** We expected a list of items included through other shards. But a repeat is already written in the row of the *later* copy,
  with how many heights ago it was included, by a ledger that sees every shard. Two copies in one batch are both told that batch's height.
- **A builder never adopts a part.** It can learn of a higher tip from a relay, but it settles every shard and serves every shard's relays. So a part only
  tells it that it is behind, and it stays silent until another builder has given it the whole. In one mesh a part is the whole, and a relay's notice will do.

## A block's limits

They were constants, 400,000 items in 160,000 segments: twice a rated block. At 80,000 items/s a block of 10 s could never have kept up.
The plain rule, two intervals at the rating, gives a network of 20 items/s and 1 s blocks room for 40 items, which is less than one segment may hold, and
would drain a halt of a minute in a further minute. So a block also has room for all that the rating can keep alive, up to the old 400,000.
The rated network's limits are as they were. Nothing has been run with a chain above 20,000 items/s: by `DraftTime`, deriving 800,000 items takes 1.2 s.
