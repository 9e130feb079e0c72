# Bug 2302: giving up on relays is a word for every launch

**Found by** an independent test of the fixes of bugs 987, 984 and 92, on real processes.

**How it showed.** Builders had launched with `--give-up-on-relays` for two relays of four, and kept that setting. After the loss of every disk they began a second chain, and a final item became `never`, in 3 runs of 3. f4aad09f does the same.

**Cause.** A builder that has forgotten goes on if a blocking share of the relays remember. Relays that were given up counted as such, even while they said that they were blank.

**Fix.** One that says so is blank. One that is silent vouches for nothing (see also [bug 2350](bug-2350-giving-up-vouches-for-a-backup.md)), so a launch needs [the word](../the-operators-word.md#the-word-for-a-launch) whoever is given up.

**Test.** `TestGivingUpOnRelaysIsNoWordForALaunch`.
