# Bug 137: a builder that was behind the chain listed final items as pending

**Found by** a tester of the core.

**How it showed.** A builder was cut off from the others, or its disk was full, for 30 s. `/v1/pool` gave 200, with some 60 items that had been final for up to 25 s. Their stories rightly got 503.

**Cause.** The pool asked only whether the builder was ready. [Bug 43](bug-43-stale-builder.md)'s rule had not reached it.

**Fix.** It needs the same as the list of batches: that the builder has caught up.

**Test.** `TestABuilderThatIsCutOffDeniesNothingAndServesWhatItHas`, in `internal/node`, now asks for the pool too, and fails without it.

In the first case it now says 503, both in the cut and with the full disk.

**Cost.** A builder that hears too few others lists no pool. Its stream, its proofs and its own seals go on.

**Attacked** by a tester who did not write it. In the first case, on real processes, the pool is now 503 in the cut and with the full disk, and 200 afterwards. It stayed 200 through 14 minutes in which half of the relays were away.
