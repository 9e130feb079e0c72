# Bug 24: valid requests to change the roster stopped the chain

**Found by** the review at 2efa78f.

**How it showed.** 400 relays of 4,000 each asked for the same new key, and a hostile builder signed too, with 20 keys that it had held. No block came in 60 s, and the request to remove them timed out.

**Cause.** Each proposer verified every waiting request again, and twice for each made a map of every key, after it had dated its block. The block was then too old to propose, so no request was ever granted or forgotten.
Requests were also verified under the lock that the proposer needed.

**Fix.** A request is verified once, as it is added, and outside the lock. It keeps only the signatures that give it force. After that a proposer only looks up whether its signers and seats are still the same,
in an index that is made once for each roster, and it does so before it dates its block.

**Test.** `TestRequestsThatWaitCostAProposerLittleAndTheirAuthorsCanBeRemoved`. On real processes the first case now has 5 blocks in the 60 s, and the removal comes into force.

**Cost.** One map of the keys at each builder that has checked a request. With 400 such requests and 13 hostile builders, a proposal spends 5 ms on the queue, where it spent 1.26 s.

**Not taken.** Checking only a block's worth at each turn would leave an honest request behind hundreds of stale ones for several rotations.

**Attacked.** By reading only: the queue was searched for a request that is granted on a check that an amendment has made stale, or that keeps out a removal. None was found.
