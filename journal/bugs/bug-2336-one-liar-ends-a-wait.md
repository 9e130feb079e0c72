# Bug 2336: one liar ended a wait (closed)

**Found by** an independent test of the fixes to payments, on real processes.

**How it showed.** One relay of ten called `unseen` final. Python said that an included item would never be included, and `fate --wait` stopped with status 0.

**Cause.** The wallets checked the state `never`, but stopped at any fate that was marked final.

**Fix.** As an answer is read, a final fate that is neither `included` nor `never` becomes `unknown`, and so does a state that the client doesn't know. The next node is then asked.

**Cost.** None.

**Tests.** `TestWhoseWordEndsAnItem` and `test_a_liar_ends_no_wait_by_calling_another_state_final`.
