# Bug 215: the Python wallet waited for ever on a quiet stream

**Found by** a tester of the clients.

**How it showed.** Its builder's prover was dead, so the stream had only heartbeats. The wallet still waited after 100 s, though its item was final: 2 runs of 2.

**Cause.** It looked at its deadline only after an event.

**Fix.** It looks at each line. It costs nothing.

**Test.** `TestThePythonWalletSaysThatItemsWhichNoBuilderAnnouncedMayBeIncluded` has a new case, which fails without it.

**Attacked** by a tester who did not write it. The first case was run once. The wallet ended by itself in under 45 s, and said that the item may be included.

The Python wallet has since become [a package](../clients.md#python), which has its tests.
