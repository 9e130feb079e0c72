# Bug 822: an application that closed an idle connection failed a check

**Found by** an independent reading of the design, as a lead.

**How it showed.** In a test, the application closed a kept connection as the next request came, and the check failed. A relay tells its client `checker_failing` for that.

**Cause.** Go repeats a POST on another connection only if it is marked as safe to repeat, and its body can be read again.

**Fix.** Both are now so. An application is already told to reserve nothing.

**Test.** `TestACheckIsAskedAgainIfTheApplicationClosesAKeptConnection` fails without it.

**Cost.** An application that hangs up in place of answering is asked again, within the same 250 ms.
