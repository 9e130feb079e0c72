# Bug 207: after `HEAD` of a stream, the connection's next request got no answer

**Found by** a tester of the clients.

**How it showed.** The `HEAD` had its whole answer, so the client used the connection again. A builder never answered that. A relay answered a submission after 5.5 s, when the other item's story had ended.

**Cause.** The handler went on streaming, and no write to a `HEAD` ever fails.

**Fix.** Both streams end with their headers. It costs nothing.

**Test.** `TestAskingForAStreamsHeadersLeavesTheConnectionFree` fails without it, for each. In the first case, on real processes, the next request is now answered at once.

**Attacked** by a tester who did not write it. The first case was run once, on both streams. The next request on the connection was answered as fast as in the control.
