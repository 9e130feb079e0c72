# Bug 546: of two missed exports, only one is made up (open)

**Found** by [one simulated run](../../docs/results/simulated-large-faults-2.json) of `large-faults.toml`. One segment reached one builder after 6.3 ticks. [The journal](../large-on-real-machines.md#the-simulator-again) has the trace.

**A fix** is 2e986d1, which joins both exports to the next. It was taken back only because it came too late for the checks of the release.
With it, [that scenario](../../docs/results/simulated-large-faults-3.json) kept the five promises, with a worst pair of 5.3 ticks. It still failed: 0.14% of requests outside repair ended `unconfirmed`, where 0.1% may.
That report names a commit that was rebased afterwards. Of 77 smaller scenarios with shards, only `soak-shards.toml` failed with the fix, and it fails in the same way without it.

**Test.** `TestTwoExportsThatABuilderHasMissedComeWithTheNext`, in `builder`, is expected to fail.
