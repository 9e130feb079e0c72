# Bug 222: a node died when whatever read its log did

**Found by** a tester of the operator's tools.

**How it showed.** Each node's standard error was a pipe to a logger, which was killed. Within 5 s all seven had ended with SIGPIPE, without draining.

**Cause.** Go ends a program whose write to standard error finds a broken pipe, unless it ignores that signal.

**Fix.** Nodes and provers ignore it. The cost is that a node can go on with no log.

**Test.** `TestANodeOutlivesWhateverReadsItsLog` fails without it.

**Attacked** by a tester who did not write it. Seven nodes outlived their killed loggers, in one run. In another, seven nodes and a prover had no reader from their start; they included all 63 acknowledged items, and ended with status 0 when stopped.
