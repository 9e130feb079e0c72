# Bug 546: of two missed exports, only one was made up

**Found** by [one simulated run](../results/simulated-large-faults-2.json) of `large-faults.toml`. One segment reached one builder after 6.3 ticks. [The journal](../large-on-real-machines.md#the-simulator-again) has the trace.

**Cause.** A builder whose line is full is sent every third proof, and only the last export that it had missed was joined to that. The other waited for a patch.

**Fix.** Both are joined to the next. That is 2e986d1 again, which had been taken back only because it came too late for the checks of a release.
With that commit, [the scenario](../results/simulated-large-faults-3.json) kept the five promises, with a worst pair of 5.3 ticks. It still failed: 0.14% of requests outside repair ended `unconfirmed`, where 0.1% may.
`large-faults.toml` was not played again when the fix came back.

**Test.** `TestTheExportsThatABuilderHasMissedComeWithTheNext`, in `builder`.

**Cost.** Up to one more fold of three inputs in a tick, while some builder's line is full.
