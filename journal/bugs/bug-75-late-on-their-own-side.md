# Bug 75: items were late on their own side of a partition

**Found by** the review at 2efa78f.

**How it showed.** Three tenths of 600 relays were cut off with one builder. Five items that were accepted just before took up to 7.6 ticks to reach it.

**Causes.** The traces showed three.

1. A relay lost every peer that took its proofs. Its one live link was a standby, whose other end had four healthy inputs, and so no reason to subscribe. A path of honest links carried nothing.
2. Once it had three substitutes it heard four relays, and took that for calm. So its silent links held their places again, and it hung up on all three substitutes.
3. The builder asked three cut-off feeds for one cell in turn, and each kept the others from being asked for half a second. A peer stayed trusted however long it had been quiet.

**Fix.** A Beat says when its sender is `stranded`, and a standby then takes it as an input. Substitutes count towards calm only once the links that they stand in for would be dead. A quiet peer is asked last, and reserves no cell.

**Tests.** `scenarios/regressions/late-on-their-own-side-of-a-cut.toml`; `TestAStandbyIsTakenAsAnInputWhileItIsStranded`, `TestPeersThatAlwaysSayTheyAreStrandedLeaveRoomForOneThatIs`, `TestSubstitutesAreKeptWhileTheLinksThatTheyStandInForAreSilent` and `TestPeersThatHaveBeenCutOffKeepNobodyFromBeingAsked`.

**Cost.** One byte in each Beat. Hostile peers that say that they are stranded can make all of a relay's 12 links inputs, where the most was two over its fan-in. Each is a proof to receive and check in every tick.

**Attacked** by someone who did not write it. The case that first showed the bug, a quarter of 600 relays cut off, passes on seeds 1 to 6, at 4.7 to 5.4 ticks.
But a relay took only two stranded peers, so two liars left no room for an honest one. To take turns would have made that one late, so now it takes them all.
