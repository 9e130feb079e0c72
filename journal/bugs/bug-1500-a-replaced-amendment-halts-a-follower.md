# Bug 1500: one lying upstream could halt a follower for good (closed)

**What happened.** An upstream served a true attestation, and with it an amendment whose block had been committed and then replaced. The follower reported a fork,
and answered nothing more, after a restart too, although its other upstream was honest. It was found by reading, and shown in virtual time. No final answer was wrong.

**Why.** The follower compared the attested head with its trust after the upstream's amendments. Those have only commits, so they need not be final.

**The fix.** Only the follower's own final heads can show a fork. Any other contradiction counts as a false answer, and the next upstream is asked.
`TestAFollowerTakesAReplacedAmendmentForNoFork` guards it.
