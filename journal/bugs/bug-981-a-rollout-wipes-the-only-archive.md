# Bug 981: `roll.sh` wiped the only builder that kept old batches (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** One builder kept every batch, and three kept ten. All passed `/syncz`, so the script wiped the first, lost 381 batches, and exited with 0.

**Cause.** `/syncz` speaks only for the batches that its builder is set to keep.

**Fix.** A builder's status has its `keep_batches`. Before each command the script looks for another seat that keeps as many, and exits with 1 if there is none, or if the builder doesn't say.

**Cost.** The script can't tell a wipe from an upgrade. An upgrade of a lone archive, or from an older release, needs `--keeps-disks`. A wipe by hand has no such guard: see [bug 982](bug-982-a-wiped-archive-passes-syncz.md).

**Test.** `TestRollWipesNoBuilderThatKeepsMoreThanTheOthers` fails without the fix.
