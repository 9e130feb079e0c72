# Bug 60: `genesis` accepted settings with which no node starts

**How it showed.** With `--rating 20000 --block-interval 10m`, or a rating of 10^8, every node exited. With the largest rating no block came, and `--block-interval 900us` made a network with no chain.

**Cause.** Nothing bounded the rating or the interval, the engine was not asked, and durations were rounded down.

**Fix.** `Genesis.Check` bounds both. The command also builds the engine's verifier, as a node would, and refuses durations that are not whole milliseconds.

**Test.** `TestGenesisRefusesSettingsThatNoNetworkCouldRunWith`, in `cmd/tidewater`.

**Cost.** The rating is at most a million items a second.
