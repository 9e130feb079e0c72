# Bug 1070: the steps for a fork could end in a halt (closed)

**Found by** the rerun of [bug 984](bug-984-one-side-of-a-fork-has-no-alarm.md), on real processes.

**How it showed.** An even fork's earlier chain was the shorter, and the operator chose it. In many runs the chain then stood still. Two of four builders said `it has signed at height 26, on a branch that is lost or replaced`. No step in the guide covered that.

**Cause.** A returning builder takes the other chain's tip, and can vote there before it finds the fork. The steps kept its record of votes, so it signed nothing lower.

**Fix.** The steps now have the operator delete those builders' records of votes, as after a restore. The code has not changed, so a builder can still cast such a vote.

**Cost.** One more restart, after which those builders wait for every node.

**Test.** None is automatic, since the vote is a race. Of six runs on real processes, three halted, and the new step ended all three halts.
