# Bug 619: `roster submit` said "now in force" of a change that a later one had undone

**Found by** an independent test of the operator's procedures.

**How it showed.** A relay moved away and back. The first request's file was submitted again, and `submit` exited with 0.

**Cause.** It accepted any entry for the seat that was no older than the granting amendment.

**Fix.** If a later amendment has changed one of the request's seats, `submit` names that amendment and fails.
A node that is behind could hide the later amendment. So for a request that was granted before the command began, only a final batch from after that moment counts.

**Tests.** `TestSubmitFailsForAChangeThatALaterOneUndid` and `TestSubmittingAgainTakesNoWordOfANodeThatIsBehind`.

**Cost.** To submit a granted request again takes a block or two, and waits through a halt.
