# Bug 2168: a builder's new key could not deal to relays behind NAT

**Found by** an independent test, on real processes.

**How it showed.** The only builder changed its key while most relays were paused. Their ports were closed. They came back and linked to the new key, and the chain stood for good.

**Cause.** For a relay, the new key is in force only from the next block. That block waits for its deal, which needs the relay's standby connection. The relay made that only to the old key.

**Fix.** A relay tries the seat's newest entry for a standby connection too, as it did for a link.

**Cost.** One more dial, when the first has failed and the entries differ.

**Test.** `TestABuildersNewKeyDealsToRelaysThatTakeNoCalls`. The case on real processes passes too.
