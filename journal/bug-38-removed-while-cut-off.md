# Bug 38: a relay that was removed while cut off (partly fixed)

**How it showed.** It went on accepting, and said `covered` of items in segments that nobody would take, also after it had heard, and after a restart.

**Cause.** Void segments were dropped with their stories left alone, and a checkpoint was adopted without asking the roster.

**Fix.** Once it knows, it says `lost` of each item from beyond its key's term, and refuses a resend, so a wallet goes to another relay. Test: `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost`. It costs nothing.

**Still open.** Until it hears, it accepts, for as long as it has a peer that has not heard either: `TestARelayThatWasRemovedUnawaresAcceptsNothing` is expected to fail. Peers that know refuse its key, and a relay with no peer accepts nothing. It may then never hear, and its stories turn `undecided` at their expiry.

**Why no fix keeps the other promises.** Take two runs with the same cut, and no quorum of builders on the relay's side. In one the builders beyond the cut remove the relay, and in the other they don't. Every node on its side sees the same in both. In the second it must accept, and the item must be included once the cut heals. So it accepts in the first too, where a removed key's item must not be included. Receipts from its side don't help, since their makers know no more than it does.
Either promise could go instead:

- A relay could accept only within some time of a fresh batch, and a removal wait as long. Every cut or halt that lasted longer would then stop the relays in it. A removal takes seconds, so that would be nearly every cut.
- A removed key's segments could be taken for as long as it says that it had not heard. Then a stolen key could not be removed.

Not built: telling a removed key of its amendment as its call is refused. It would say `lost` sooner, and accept no less.

**Attacked.** Someone who did not write it read it and ran its tests, and found nothing beyond what is open.
