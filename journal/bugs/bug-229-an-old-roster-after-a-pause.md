# Bug 229: `tidewater roster` printed an old roster as the latest

**Found by** a tester of the operator's tools.

**How it showed.** A relay was paused while an amendment came into force. Asked within 0.3 s of its resuming, the command printed the roster from before, with status 0: 14 times of 18.
So it did at a wiped builder that had 150 amendments to fetch.

**Cause.** [Bug 52](bug-52-not-caught-up.md)'s fix went by whether the node is ready, which says nothing of how far the chain is.

**Fix.** The command waits until the node shows a witnessed batch that is dated after the question, by the clock of whoever asks. If none comes, it prints what it has, says of when that is, and fails.
`roster history` is as it was: what it prints ends with a dated head, and claims nothing later.

**Cost.** The command takes two or three blocks. In a halt it takes four and 20 s, and its status is 1.

**Test.** `TestARosterIsTheLatestOnlyIfALaterBatchShowsIt` fails without it. In the tester's case, on real processes, a relay then gave the right roster 18 times of 18.

**Attacked** by a tester who did not write it. In the first case none of 36 calls printed an old roster with status 0. On an idle chain, with a dead builder and with a wiped relay it succeeded at every node, in about 3 s at most with blocks of 1 s and 18 s with blocks of 12 s, in one run each. In a halt it printed the roster and failed after 24 s. The case of 150 amendments was not run again.
