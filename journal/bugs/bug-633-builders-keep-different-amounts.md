# Bug 633: relays told no old fate where builders keep different amounts (closed)

**Found by** an independent test of the operator's procedures.

**How it showed.** Two builders of four kept every batch, and two kept ten. Each call for fates that had an old item in it got 503 from the relays, for good.

**Cause.** A fate is a quorum's very word ([bug 490](bug-490-a-third-chose-a-fate.md)), and `included` and `pruned` never add up to one.

**Fix.** The relay says `pruned` if a quorum has answered, and over a third differ from each ending that any has told. That takes an honest builder which lacks the batch.
The fate must also be owed no longer, by the relay's own witnessed head, both for the stated expiry and for that of over a third of the builders. Without that condition, former builders could call a recent item `pruned`, as in bug 490.
With all builders up, either a quorum keeps the batch, or over a third don't. So there is always an answer.

**Cost.** Former and hostile builders that are over a third, and isolate a relay, can make it say `pruned` of an item that ended over ten minutes ago, or whose expiry is not stated. That answer is not final.

**Test.** `TestBuildersThatKeepDifferentAmountsOfHistoryHaveAnOldItemToldAsPruned`.
