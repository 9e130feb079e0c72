# Bug 20: `verify` let the file choose the question

**Found by** the review at 2efa78f.

**How it showed.** A final batch with its commit cut off, its height set to 0 and its items reordered passed `verify --checkpoint C --list`, which printed the false order and exited with 0. So did coverage in place of evidence, for an item that expired. While mending those we found two more: one item's evidence passed for its whole batch, and any batch for any other.

**Cause.** The command looked at the file's first bytes to decide what to check, and whoever serves a file chooses those. In Go, `Verifier.Batch` returned no error for a batch with no commit.

**Fix.** The flags alone set the question. By default it is whether the file is a whole batch that a quorum signed; with `--item`, whether it shows that item in one. `--height` pins the batch. Only `--proof-only`, or a genesis with no chain, asks less. Each Go method answers one question: `Batch` needs a commit, `Sealed` checks a proof alone, and `Inclusion` takes the ID that it is to be about.

**Test.** `TestAFileCannotChooseAnEasierQuestion` and `TestVerifyClaimsNoFinalityForCoverageOrAnOwnersBatch`, in `test`.

**Cost.** Scripts that check coverage or an owner's batch need `--proof-only`, and those that check evidence need `--item`. Three Go methods changed.

**Tried, and not kept.** Failing such files only when a checkpoint is given. Without one, a script would still take a batch with no commit for a signed one.

**Attacked** by someone who did not write it. By reading, no kind of file gets an easier question under any of the flags, and an empty `--checkpoint` is refused. But `--item ''`, as a script gives it when it failed to get the ID, was taken for no item, so any batch passed. It is now an error, and several IDs need a flag each. `TestVerifyTellsAGoodBatchFromAnAlteredOne` fails without that.
The first reproduction exits with 3 for both files, and `TestAFileCannotChooseAnEasierQuestion` fails if `Batch` passes a file with no commit.
