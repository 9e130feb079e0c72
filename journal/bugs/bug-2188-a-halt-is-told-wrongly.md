# Bug 2188: a halt is blamed on the wrong nodes, and a follower drops it (open)

**Found by** an independent test, on real processes.

**How it shows.** With three relays of four down, the builders decided a batch each second, and the last relay said that it waited for `votes`. By reading, one lying builder can also make a cut pass for a halt.

**Cause.** A relay goes by its own tip, and builders don't show it batches that are not dealt. A follower's `unended` and `refusalOf` drop the field.

**Left to try.** Let a builder's pledge say that it has a later batch. Have a follower pass `halt` on.

**Test.** `TestARelayBlamesNoBuildersForAHaltOfWitnesses` and `TestAFollowerPassesOnItsRelaysWordOfAHalt`. The lying builder has no test.
