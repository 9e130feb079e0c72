# Bug 60: `genesis` accepted settings with which no node starts

**Found by** the review at 2efa78f.

**How it showed.** With `--rating 20000 --block-interval 10m`, or a rating of 10^8, every node exited. With the largest rating no block came, and `--block-interval 900us` made a network with no chain.

**Cause.** Nothing bounded the rating or the interval, the engine was not asked, and durations were rounded down.

**Fix.** `Genesis.Check` bounds both. The command also builds the engine's verifier, as a node would, and refuses durations that are not whole milliseconds.

**Test.** `TestGenesisRefusesSettingsThatNoNetworkCouldRunWith`, in `cmd/tidewater`.

**Cost.** The rating is at most a million items a second.

**Attacked** by someone who did not write it. Extreme ratings, intervals, ticks and trusting periods all made blocks, or were refused. But `--relays 3 --spare-relays 1000` never made one. With so many seats for each builder most feed none, and those were the only ones that were taken, so the builder had no link. A builder with no feed now takes a relay that has room, when no other builder can spare one. That network then had 7 blocks in 10 s. No other layout changes. `TestABuilderHasAFeedHoweverManySeatsAreSpare`, in `internal/protocol/overlay`, fails without it.
