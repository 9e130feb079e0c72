# Bug 38: a relay that was removed while cut off (partly fixed)

**How it showed.** It went on accepting, and said `covered` of items in segments that nobody would take, also after it had heard, and after a restart. Often it never heard:
as the cut healed, every node refused its key. Its clients then waited until their items had expired.

**Cause.** Void segments were dropped with their stories left alone, and a checkpoint was adopted without asking the roster. Amendments came only over links.

**Fix.**

- [Receipts](bug-25-one-disk.md) narrow it. A peer that has heard gives none for a void segment, and drops the copies that it has. So a relay that is cut off alone, or with one peer, says `unconfirmed`.
- A relay that a peer refuses asks that peer for the amendments that it lacks, by the one service that a former key is offered. It believes them only if they end its own term, so this is no new way to mislead a member.
  `TestARelayThatWasRemovedWhileAwayIsToldSo` failed before.
- Once it knows, it says `lost` of each item from beyond its term, and refuses a resend, so a wallet goes to another relay. Test: `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost`.

**Cost.** A former key can have a node sign a hello and send a certificate, 90 KB with 40 builders, in each of the 8 turns a second that strangers share.

**Still open.** With two peers that have not heard either, it acknowledges until the cut heals: `TestARelayThatWasRemovedUnawaresAcceptsNothing` is expected to fail. An item is lost if its client doesn't send it again, or if it expires first.

**Why no design can promise those items.** Take a cut with no quorum of builders on the relay's side, and three runs.

1. Nobody is removed. The side must accept, as promise 5 says of each side, and its items must be included once the cut heals.
2. The builders remove every relay of the side. The side sees just what it saw in the first run, so it acknowledges the same items.
3. There is no cut. Thieves have those keys, and the builders remove them. The thieves stay silent for as long, and then send just what the side sends in the second run.

The rest of the network can't tell the third run from the second. In the third, removed keys must have no more right to be carried than strangers, whom an overload refuses. So they have none in the second, where the items were acknowledged.
What remains is to offer them as a stranger does, which the wallet does when it hears `lost`. Only giving up a promise would help:

- A relay could accept only within some time of a fresh batch, and a removal wait as long. Every cut or halt that lasted longer would then stop the relays in it. Either that is nearly every cut, or a stolen key lasts for minutes.
- A removed key's segments could be taken for as long as it says that it had not heard. Then a stolen key could not be removed.

**Attacked.** Someone who did not write it read the earlier argument, which overlooked that any relay takes a valid item from a stranger. Nobody else has read this one, or the new service.

**Left to try.** Nothing that closes it. Two things would spare some clients the second sending, and neither is built: the removed relay could do it for them, if it kept each item's 128 KB proof and had other relays' addresses; or a keeper that still has its seat could put the items in a segment of its own, if the relation let it take them from an aggregate.
