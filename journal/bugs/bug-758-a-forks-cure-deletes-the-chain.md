# Bug 758: the guide's cure for a fork deleted the only copies of the chosen chain (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** All four builders and three of five relays started empty, and gave up on the other two. The operator chose the old chain, and followed the guide. A third chain began at height 1.

**Cause.** The alert is at the nodes that disagree with the builders, and those have the old chain's last notices and pieces. The guide deleted both, because such a relay may have leapt to the rival.

**Trials that failed,** on real processes.
- Deleting only the evidence. If the rival chain is the longer, the relays' tips are already the rival's, and they taught it to the emptied builders. Their status gave the rival's checkpoint too.
- Taking back the tip, notices and roster alone. The chosen chain went on, but 8 of 12 and 6 of 13 batches were lost: the rival's builders had replaced their pieces.

**Fix.**
- A node that has met a fork stops raising its witnessed height, and shows that as its checkpoint. A relay stops saving and pruning notices.
- Started with that very checkpoint, the node goes back to the end of its own branch, and clears the evidence.
- A relay keeps a replaced piece until its own chain has another witnessed batch, and puts such pieces back when its branch is chosen.
- The guide copies every folder first, and deletes no notice or piece of the chosen chain.

**Tests.** `TestARelayThatHasLeaptToARivalBringsItsOwnChainBackIfThatIsChosen` and `TestReplacedPiecesStayUntilTheRelaysOwnChainGoesOn`.
The new steps were played once each on real processes. The old chain was chosen against a shorter rival, a longer one, after 150 s of alert, and with one of its builders left; and the new chain was chosen once.
Each time every batch was served unchanged, and 10 of 10 new items were included. With an amendment on each chain no alert came, which is [bug 780](bug-780-a-fork-in-the-roster-raises-no-alarm.md), so taking the roster back was not played.

In those runs a relay that went back marked itself as new. Once bug 613 was fixed, emptied builders waited for their operator because of that, as the first test showed. The relay now stays as sure as it was.

**Cost.** A relay writes a piece twice when it replaces one, as after a change of its group, and keeps both until the next witnessed batch.
