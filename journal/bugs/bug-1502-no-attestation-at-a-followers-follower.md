# Bug 1502: a follower's follower served old evidence with no attestation (closed)

**What happened.** On real processes, 6 of 16 pieces of evidence from a follower's follower did not verify as final.

**Why.** A follower asked for an attestation of the top of a run of 64 heights, so that one would serve for the whole run. An upstream that is a follower answered with its newest,
whose 64 heads reached the top and not the height that was wanted.

**The fix.** It then asks for the height itself. `TestAFollowersFollowerHasAnAttestationOfEveryBatch` guards it.
