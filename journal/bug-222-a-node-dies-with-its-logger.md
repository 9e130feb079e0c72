# Bug 222: a node died when whatever read its log did

**Found by** a tester of the operator's tools.

**How it showed.** Each node's standard error was a pipe to a logger, which was killed. Within 5 s all seven had ended with SIGPIPE, without draining.

**Cause.** Go ends a program whose write to standard error finds a broken pipe, unless it ignores that signal.

**Fix.** Nodes and provers ignore it. The cost is that a node can go on with no log.

**Test.** `TestANodeOutlivesWhateverReadsItsLog` fails without it.
