# Bug 38: a relay that was removed while cut off (partly fixed)

**How it showed.** It went on accepting, and said `covered` of items in segments that nobody would take, also after it had heard, and after a restart.

**Cause.** Void segments were dropped with their stories left alone, and a checkpoint was adopted without asking the roster.

**Fix.** Once it knows, it says `lost` of each item from beyond its key's term, and refuses a resend, so a wallet goes to another relay. Test: `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost`. It costs nothing.

**Still open.** Until it hears, it accepts, for as long as it has a peer that has not heard either: `TestARelayThatWasRemovedUnawaresAcceptsNothing` is expected to fail. Peers that know refuse its key, and a relay with no peer accepts nothing. It may then never hear, and its stories turn `undecided` at their expiry.

**Why it can't refuse.** Take two runs with the same cut, and no quorum of builders on the relay's side. In one the builders beyond the cut remove the relay, and in the other they don't. Every node on its side sees the same in both. In the second it must accept, and the item must be included once the cut heals. So it accepts in the first too, where a removed key's segment must not be included. Receipts from its side don't help, since their makers know no more than it does.
Either promise could go instead:

- A relay could accept only within some time of a fresh batch, and a removal wait as long. Every cut or halt that lasted longer would then stop the relays in it. Either that is nearly every cut, or a stolen key lasts for minutes.
- A removed key's segments could be taken for as long as it says that it had not heard. Then a stolen key could not be removed.

**Left to try.** That argument does not show that the items must be lost. It is the segment that is void. The item is valid by its sender's proof, and any relay would take it from a stranger.

- Tell a removed key of its amendment as its call is refused. It would then say `lost` once the cut heals, where it may now never hear, and never end those stories.
- Keep each item's own proof until a witnessed batch has it, at 128 KB each, and on hearing of the removal submit it to another relay, as any client could. A stolen key gains nothing by that. The roster has no addresses for clients, so it needs those, and the other relay may refuse in an overload.

**Attacked.** Someone who did not write it read it and ran its tests, and found nothing beyond what is open. Another read the argument, which then claimed that no fix is possible, and found the second way above. Nobody has built it.
