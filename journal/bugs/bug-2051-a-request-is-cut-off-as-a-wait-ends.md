# Bug 2051: on a crowded machine, a request could be cut off as a relay's wait for its turn ended (closed)

**Found by** `TestOnlyARelayThatComesBackWaitsForItsTurnAndItAnswersMeanwhile`, once, under the race detector on busy cores.

**How it showed.** A request for `/readyz` got no answer, just as the relay started.

**Cause,** by reading. While a relay waits, an interim server answers for it. That server stopped 200 ms after it had accepted its last connection, and dropped any request that it had yet to read. But a relay waits only when its machine is crowded.

**Fix.** The interim server stays for 2 s, or until the node stops. It accepts nothing in that time.

**Test.** The same one. It shows the bug only by chance.
