# Bug 760: a damaged amendment stopped the folds of a relay with an outside prover (closed)

**Found by** an independent test of the operator's tools, on real processes. A review of the design had suspected it.

**How it showed.** One bit flipped in the amendment that had seated a relay, and later its prover restarted. The relay made no more folds, and a `logged` item expired. If an intact amendment came first, the relay panicked.

**Cause.** A restarted prover asks for the relay's title. Since [bug 65](bug-65-amendments-stay-in-memory.md) the certificates are read from the disk for that, and the client ignored an error in reading. It sent a short list, and passed the prover's verdict on.

**The same elsewhere.** `tidewater prover` never dropped an amendment. If it outlived a reorg or a fork's cure, it refused the true title, and its relay panicked at every start. This was shown by a test, and not on processes.

**Fix.**
- A relay with an outside prover keeps in memory the certificates that the prover may need (`store.Roster.Hold`).
- A refusal of a fold whose amendments could not all be read is a failure, which is tried again, and no verdict.
- The client sends the amendments after either refusal. The prover replaces any that they contradict, and judges each fold by the roster that it learnt for that fold.

To fetch the file again from a peer was the other choice, and was not built. The relay's items would then depend on a peer's answer, and the follower would need a second way to pull amendments.

**Tests.** `TestARestartedProverGetsTheTitleThoughItsFileIsDamaged`, `TestAnAmendmentThatCannotBeReadIsAFailureAndNoVerdict`, `TestAProverThatOutlivesABranchTakesTheAmendmentsThatReplacedIts` and `TestHeldAmendmentsOutliveTheirFiles`.
On real processes the item is now included in both cases, with no skipped tick.

**Cost.** Such relays give back some of what bug 65 saved. With 40 builders, each amendment up to the last change of the relay's seat takes 90 KB of memory. That does not grow while the relay runs.
With `--prover-follows-raises` every amendment does, so a hostile member can add 9 MB a day until it is removed. Other nodes pay nothing.
