# Bug 2221: a proposal could repeat the last block's segments

**Found by** reading builders' logs in the case of [bug 2122](bug-2122-a-backlog-costs-honest-turns.md), after a change that was in no release.

**How it showed.** With a backlog, a proposer took a second to draft a block that had no item. Nothing was included twice, since the ledger leaves repeats out, but the turn was wasted.

**Cause.** The engine's requests had been put before the loop's other events. So a request for a proposal could overtake the news of the last block, whose segments were then still in the pool, and owed.

**Fix.** The request names that block's height. A builder that has not come to it goes to the back of its own queue once.

**Test.** `TestAProposalThatOvertakesTheLastBlockDoesNotRepeatIt`.
