# Bug 2375: one lying relay says included (open)

**Found by** an independent test of the fixes for payments and kept batches, on real processes.

**How it shows.** One relay of ten dropped a submission and called it included. `submit --wait --trust` exited with 0, and `send_in_order` returned `included`. f4aad09f does the same.

**Cause.** An inclusion has evidence, so it was left out of the rule on enough nodes. But no client checks that evidence.

**Left to try.** Ask the same panel of `included` as of `never`, or verify the evidence.

**Test.** `TestWaitingTakesNoOneRelaysWordThatAnItemIsIncluded` is expected to fail.
