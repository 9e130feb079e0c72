# Bug 169: a removed relay said `covered` to a resend, so wallets never left it

**Found by** a tester of the clients, who attacked the fix of [bug 154](bug-154-a-removed-relay-says-lost.md).

**How it showed.** A relay was removed and left running, with blocks 10 s apart. `tidewater submit --wait` with a second relay ended with "the item's fate is unknown" for 8 of 55 payments, all of which were final.

**Cause.** That fix reached the story, but not the answer to a resend. The wallet sends first to the relay that last accepted, and took its 200 for news.

**Fix.** Such a resend gets `503 removed` too.

**Test.** `TestARemovedRelayAcknowledgesNoResendThatItCannotEnd` fails without it. In the first case, on real processes, all 55 wallets now learn their fate.

**Cost.** None.

**Attacked** by a tester who did not write it. The first case was played again on real processes: all 8 resends whose stories had not ended got `503 removed`, the 24 that had ended got `included`, and all 57 wallets learned their fate (one run).
