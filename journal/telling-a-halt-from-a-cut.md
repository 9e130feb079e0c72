# Telling a halt from a cut

**Problem.** In a halt of 210 s on real processes, every relay said `ready`, and half of the items expired with nobody told. After 12 s each answer was `unconfirmed` ([bug 700](bugs/bug-700-a-busy-relay-needs-a-quorum.md)), and wallets that then tried other relays doubled the load.
But a wallet must leave a relay that is cut off, and to that relay the chain seems to stand too.

| option | verdict |
| --- | --- |
| Each answer has the newest batch's age, and a wallet compares relays | Not built. Three wallets would each need the logic, and a wallet with one relay learns nothing. |
| The relay's builder says how many builders it hears | Not built. One liar could keep its feeds' wallets from leaving. |
| **The relay counts the builders' pledges** | Kept. Each builder already repeats one every 4 ticks, under its tag, with its clock and its newest witnessed batch. No message changed. |

A node says that the chain waits for `builders` or `votes` only while those that it does not hear, or that are ahead of it, are no quorum. Otherwise it says `contact`, and wallets leave as before.
So with two thirds of the builders dead, wallets still send copies: nobody can tell that from a cut.

**Limits.** A builder that kept pledges from two lives of another could replay them in turn, to a relay that hears no other. A hostile relay can claim a halt, as it can claim `replicated`; the call that pays trusts neither. A follower passes no halt on.
The doubling was not measured again. The wallets' tests count uploads: one in a halt, where there were as many as relays.

**Tests.** `TestANodeSaysThatTheChainStandsOnlyWhileThoseThatItMissesAreNoQuorum`, `TestEveryAnswerToASubmissionTellsOfAHaltAndOfACut`, `TestAWalletLeavesAnUnconfirmedRelayUnlessTheChainStandsEverywhere`, and Python's `test_halt.py`. The browser wallet's part is only type-checked.
