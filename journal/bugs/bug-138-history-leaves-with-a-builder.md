# Bug 138: a builder's successor lacked the older batches, and nothing said so

**Found by** a tester of the operator's tools.

**How it showed.** A second builder joined, and when it voted the first left, as the guide allowed. The second had fetched 400 batches of 1,000. The rest were served by nobody, and `batches_missing` was 0 throughout.

**Cause.** That count began at the oldest batch on the disk, and the guide said to wait only for the vote.

**Fix.** Batches that are still to be fetched count as missing, `tidewater status` shows that, and the guide says to wait for it.
`roster submit` enforces it. It holds back a request that vacates a builder's seat while the builder that it asks, which must be one that stays, lacks batches or is not voting. Signing is too early, since a request may be kept for later.

**Test.** `TestANewBuilderCountsTheBatchesThatItHasYetToFetch`, in `internal/world/engine/validator`, fails without it. So does `TestNoBuilderLeavesWhileTheOneThatIsAskedLacksBatches`, in `cmd/tidewater`.

**Cost.** The alert BatchesMissing fires for a new builder that needs over 15 minutes to fetch. Where batches are gone for good, removing a builder takes `--batches-lost`.
An operator who gives that flag, or posts the request by hand, can still send the only copies away. That is a choice, like deleting the folder, and no fault.

**Attacked** by a tester who did not write it. The first case no longer shows on real processes, if the operator waits for the status. That said `lacks` at each look until the last batch had come, also across a restart of the new builder and a pause of the old one.
The guide's section on restoring still said to wait only for the vote. Four builders that were given empty disks in turn by it lost 129 final batches of 234. It now says to wait for the batches too, and a run that did so, on a shorter history, lost none. No command can enforce that wait.

**Attacked** by a tester who did not write it. On real processes the fix held when three builders joined one and it then left. If the old one was down while they fetched, they stopped counting what they lacked (three runs of three), and in two `roster submit` let it leave with the only copies of about 130 batches (bug 177).
