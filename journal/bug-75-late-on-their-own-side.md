# Bug 75: items were late on their own side of a partition (open in part)

**How it showed.** Three tenths of 600 relays were cut off with one builder. Five items that were accepted just before took up to 7.6 ticks to reach it.

**Causes.** The traces showed three.

1. A relay lost every peer that took its proofs. Its one live link was a standby, whose other end had four healthy inputs, and so no reason to subscribe. A path of honest links carried nothing.
2. Once it had three substitutes it heard four relays, and took that for calm. So its silent links held their places again, and it hung up on all three substitutes.
3. The builder asked three cut-off feeds for one cell in turn, and each kept the others from being asked for half a second. A peer stayed trusted however long it had been quiet.

**Fix.** A Beat says when its sender is `stranded`, and a standby then takes it as one of its two spare inputs. Substitutes count towards calm only once the links that they stand in for would be dead. A quiet peer is asked last, and reserves no cell.

**Tests.** `scenarios/regressions/late-on-their-own-side-of-a-cut.toml`; `TestAStandbyIsTakenAsAnInputWhileItIsStranded`, `TestSubstitutesAreKeptWhileTheLinksThatTheyStandInForAreSilent` and `TestPeersThatHaveBeenCutOffKeepNobodyFromBeingAsked`.

**Cost.** One byte in each Beat. A hostile peer that says that it is stranded takes a spare input, which an ailing one could before; two such leave none for an honest one.
The margin is thin: the scenario's worst pair takes 5.88 ticks.

**Attacked** by someone who did not write it. The case that first showed the bug, a quarter of 600 relays cut off, passes on seeds 1 to 6, at 4.7 to 5.4 ticks.
The two hostile peers above are a case that is still open: `TestPeersThatAlwaysSayTheyAreStrandedLeaveRoomForOneThatIs` is marked for it. No run has shown an item that was late for it. **Left to try:** give the spare inputs to the peers that have had them least.
