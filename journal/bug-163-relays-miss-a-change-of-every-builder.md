# Bug 163: relays that miss a change of every builder's key never hear of it

**Found by** a tester of the operator's tools, and traced by one who attacked the fixes to the roster.

**How it showed.** The relays were killed, and one request gave all four builders new keys. `roster submit` succeeded, and the new keys started. The relays came back, were ready, and acknowledged items.
No block came for as long as we waited, 45 to 85 s, and those items expired. It repeated in three runs of three, one of them with two builders and relays that were only paused. With the relays up, the same change halts nothing.

**Cause.** A relay hears of amendments on its links, or by `--join` as it starts. It refuses keys that it has not heard of, and its own dials name the old ones. New builders don't vote until their relays have answered.
One builder that keeps its key, or one relay that has heard, would tell the rest. A lone builder decides no block after its amendment while it has no link, so `submit` waits.

**The way out.** Restart one relay with `--join` and a builder's API. The chain then went on within 13 s. The guide says so, which is no fix.

**Test.** `TestARelayThatMissedAChangeOfEveryBuildersKeyHearsOfIt` is expected to fail.

**Left to try.** A builder that a relay refuses could hand it the next amendment's certificate, which proves itself. That is a new service for strangers, so it needs a budget, and a wary relay must take nothing from it.
For a relay to ask at the old address would not do if the builders have moved too. Neither is built: the bug was traced too late to have a change of the handshake attacked.
