# Bug 213: a builder that restarted as it left halted the chain for good

**Found by** a tester of the operator's tools.

**How it showed.** A builder was restarted between the block that granted its leave and the next, which needed its vote. It said for ever that no relay had confirmed the chain's height, and no block was made: five runs of five.

**Cause.** A starting builder surveys the relays before it votes. They pledged only to builders that have seats in the newest roster, though a leaver's key is in force for one more block.

**Fix.** A relay also pledges to those that vote on the next block.

**Test.** `TestABuilderThatRestartsAsItLeavesCanSurveyTheRelaysForItsLastVote` fails without it.
The tester's three cases were played once more on real processes. With two builders and with three the chain went on. With four, of which one was dead, the leave came into force; the two that were then up are no quorum of three.

**Cost.** One more pledge from each relay, for one block.

**Attacked** by a tester who did not write it. On real processes a leaving builder was restarted just after the grant: alone, with the relays, with every node, on an empty disk, and after 35 s, with two or three builders. The chain went on each time (five runs), and halted with the build before (one run). In two runs with a change of key the next block was made too; the new key was not started.
