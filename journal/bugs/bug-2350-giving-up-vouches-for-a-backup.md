# Bug 2350: giving up on relays vouches for a backup

**Found by** an independent test of the fix of [bug 2302](bug-2302-giving-up-is-a-word-for-every-launch.md), on real processes.

**How it showed.** Builders had kept `--give-up-on-relays` in their settings. Every disk was lost, and a builder was restored from a backup. With no operator's word a second batch became final at a height that had one, and a final `included` became `never`. f4aad09f does the same.

**Cause.** That fix let a silent relay that was given up vouch for a builder, if the builder had any batch.

**Fix.** Only a relay that answers, and is not blank, vouches.

**Cost.** A builder on an empty or copied disk, beside too few relays and builders with their own, now needs `checkpoint --renew` as well as the setting.

**Test.** `TestGivingUpOnRelaysIsNoWordForABackup`.
