# Bug 2199: payers hung on a follower, a list, a signer or a prover (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** With a follower that has no relay, payers issued items without end. `pay_once.py --trust A,B` waited in silence. A silent signer outlasted `--timeout` and SIGTERM, and a paused prover held the page.

**Cause.** `wrong_role` was no rejection. The recipes split only their relays, and Python logged a failed poll below a warning. Signers and provers had no deadline.

**Fix.** `wrong_role` is a rejection, and a follower that is not trusted is refused at once. The recipes split every list, and Python warns. The wallet and the commands leave a signer or a prover behind when their time ends. The page gives its prover 10 s, and 1 s more for each item.

**Cost.** Python can't interrupt a `sign` function of the caller's own.

**Tests.** `TestAPaymentStopsAtANodeThatTakesNoItems`, `TestASilentSignerHoldsNoPaymentPastItsDeadline`, `TestASilentSignerHoldsNoCommandPastItsTimeout`, `test_a_silent_command_is_left_at_its_callers_deadline`, and the page's `GivesUpOnAProverThatPauses`.
