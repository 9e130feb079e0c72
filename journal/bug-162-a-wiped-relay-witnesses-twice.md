# Bug 162: a relay that has lost its disk helps to witness a second branch (open)

**Found by** a tester of the fixes of bugs 135 and 141.

**How it showed.** Of three relays and four builders, relay A and one builder had a batch 5 that was not witnessed, and were cut off. Two other builders came back on old disks, and the rest replaced it, as in [bug 94](bug-94-unwitnessed-branch.md). Relays B and C witnessed theirs.
B then came back on an empty disk, on A's side of the cut, and pledged the first. Both were served as final at once, with no alarm: two runs of two. With its disk, B refused.

**Cause.** Two quorums of witnesses share over a tenth of the jury, which in a small one is one relay. It must refuse the second branch, and has forgotten the first. It says that it is [blank](bug-135-a-witness-that-has-forgotten.md), but only a survey heeds that.
By reading, a relay on an old disk does the same, and so does one that witnesses the older branch first.

**Test.** `TestAWitnessThatLostItsDiskHelpsToWitnessNoOtherBranch` is expected to fail.

**Left to try.** No fix has been built. Builders could count no blank pledge as a witness's. That would close the case above, since a branch that stands still has no notice that ends the blankness.
But every relay is blank at a launch, so the first batches would be final later, and a halted chain's last might not be served. And it would not close the other order, in which the second branch is the one that goes on.
For that a blank relay would have to ask a quorum of the others what they have pledged, before it pledges.
