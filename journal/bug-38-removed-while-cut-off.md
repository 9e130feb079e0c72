# Bug 38: a relay that was removed while cut off (partly fixed)

**How it showed.** It went on accepting, and said `covered` of items in segments that nobody would take, also after it had heard, and after a restart.

**Cause.** Void segments were dropped with their stories left alone, and a checkpoint was adopted without asking the roster.

**Fix.** Once it knows, it says `lost` of each item from beyond its key's term, and refuses a resend, so a wallet goes to another relay. Test: `TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost`. It costs nothing.

**Still open.** Until it hears, it accepts: `TestARelayThatWasRemovedUnawaresAcceptsNothing` is expected to fail. It sees what it would see if the chain had halted, and then it must accept. Peers that know of the removal refuse its key, so it may never hear; its stories then turn `undecided`. Not tried: telling a removed key of its amendment as its call is refused.

**Attacked.** Someone who did not write it read it and ran its tests, and found nothing beyond what is open.
