# Bug 2193: a mistake in a plan would stop a builder (open)

**Found by** a review.

**How it shows.** It has not shown since [bug 1690](bug-1690-a-relays-column-crashes-a-builder.md). With that bug's fix taken out, the fuzzer of machines passed 116 seeds, so it would not find the next such mistake.

**Cause.** These tasks go through `core.Required`, which panics. That is right for a relay's own items, but their inputs are peers' proofs, so one relay could stop many builders.

**Left to try.** Drop, count and log such a task. Have the fuzzer make up stripes and late exports, in networks of about 30 relays.

**Test.** `TestAnExtractThatTheProverTurnsDownStopsNoBuilder`, with a plan that is made wrong by hand.
