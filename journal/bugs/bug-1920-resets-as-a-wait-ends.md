# Bug 1920: a submission could be reset as a relay's wait for its turn ended

**Found by** an independent test on real processes: 6 submissions had no answer in 70 waits at a crowded start. Each was reset about 200 ms after a wait had ended. Their clients could not tell that nothing was taken.

**Cause.** The server that refuses meanwhile let clients keep their connections, and closed those as it stopped.

**Fix.** It keeps no connection. The same plan then had no reset in 70 waits (one run each). A connection that is made before the wait ends, and first used over 200 ms after, can still go unanswered.

**Test.** `TestOnlyARelayThatComesBackWaitsForItsTurnAndItAnswersMeanwhile`.
