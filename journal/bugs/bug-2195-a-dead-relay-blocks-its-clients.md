# Bug 2195: one dead relay blocked a follower's clients, and two blocked `prove --serve` (closed)

**Found by** two independent tests, on real processes.

**How it showed.** Through a follower, 0 of 14 submissions succeeded while one relay of three took no connections, and none while its disk failed. The service never reached its third relay.

**Cause.** The follower's dial used all of its time, and the relays that then had none were blamed too. Only silence shunned a relay. A wallet moved on only after a success.

**Fix.** The follower gives a dial 1 s while it has another relay, blames none that had no time, and shuns one whose answer is of its own trouble. A wallet moves past a relay whose try ran out of time.

**Cost.** The first request after each 10 s of shunning can take 1 s more, or fail once.

**Tests.** `TestASubmissionGetsPastARelayThatIsDeadOrUnwell` and `TestCallsThatRunOutOfTimeReachEveryRelay`.
