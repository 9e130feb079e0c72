# Bug 38: a relay that was removed while cut off (partly fixed)

**Found by** the review at 2efa78f.

**How it showed.** It went on accepting, and said `covered` of items in segments that nobody would take, also after it had heard, and after a restart. Often it never heard:
as the cut healed, every node refused its key. Its clients then waited until their items had expired.

**Cause.** Void segments were dropped with their stories left alone, and a checkpoint was adopted without asking the roster. Amendments came only over links.

**Fix.**

- [Receipts](bug-25-one-disk.md) narrow it. A peer that has heard gives none for a void segment. So a relay that is cut off alone, or with one peer, says `unconfirmed`.
- A relay that a peer refuses asks that peer for the amendments that it lacks, by the one service that a former key is offered. It checks them as it would on a link, and believes them only if they end its own term.
  `TestARelayThatWasRemovedWhileAwayIsToldSo` failed before.
- Once it knows, it says `lost` of each item from beyond its term, and refuses a resend, so a wallet goes to another relay. Test: `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost`.

**Cost.** A former key can have a node sign a hello and send a certificate, 90 KB with 40 builders, in each of the 8 turns a second that strangers share.

**Still open.** With two peers that have not heard either, it acknowledges until the cut heals: `TestARelayThatWasRemovedUnawaresAcceptsNothing` is expected to fail. An item is lost if its client doesn't send it again, or if it expires first.
An item from before the removal is not called `lost`, since a keeper may carry it. If its keepers are removed too, none does: `TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarriedOrCalledLost`.

**Why those items can't be both acknowledged and promised.** Take a cut with no quorum of builders on the relay's side, and three runs.

1. Nobody is removed. The side acknowledges items, and its items must be included once the cut heals.
2. The builders remove every relay of the side. The side sees just what it saw in the first run, so it acknowledges the same items.
3. There is no cut. Thieves have those keys, and the builders remove them. The thieves stay silent for as long, and then send just what the side sends in the second run.

The rest of the network can't tell the third run from the second. In the third, removed keys must have no more right to be carried than strangers, whom an overload refuses. So they have none in the second, where the items were acknowledged.
What remains is to offer them as a stranger does, which the wallet does when it hears `lost`, or not to acknowledge them in the first run.

**Attacked** by someone who did not write it.

| how it showed | the mend | test, which fails without it |
| --- | --- | --- |
| A relay asked four peers at a time. A question lasts 8 s for each amendment that it lacks, if the peer likes, so hostile ones could keep all four places. | No peer's question waits for another's. | `TestPeersThatDrawOutAFarewellKeepNoOtherFromBeingAsked` |
| A relay that has just left a replaced branch takes no amendment on its commit alone ([bug 94](bug-94-unwitnessed-branch.md)), but did by this service. One peer could have it believe in a removal on that branch. | It asks nobody for those 130 s. | `TestARelayThatWasRemovedWhileAwayIsToldSo` |

By reading only: former builders can do no more by this service than on a link ([bug 53](bug-53-former-builders.md)), and a relay that has a block of the chain's branch takes no amendment of the other.
That reader also **refuted the argument that no fix is possible,** which took it that a cut-off side must answer success. [The brief doesn't ask that](bug-25-one-disk.md).

**Left to try.** A lease: answer success only within some time of a fresh batch, and have a removal wait longer than that. Beyond it a relay would carry its items and say `unconfirmed`, in every longer cut or halt. That ends the acknowledgements after a removal.
For those before it, a removed relay could tell its clients to send every pending item again, or a former key could hand over its segments from within its term. None of these is built.
