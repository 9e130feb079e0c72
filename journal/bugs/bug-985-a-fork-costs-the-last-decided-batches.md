# Bug 985: a builder deleted its last decided batches before it found a fork (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Operators chose the shorter of two chains. Its last one or two decided batches were gone before they could copy any folder, in 4 runs of 4. The cured chain called them lost, and no builder passed `/syncz`.

**Cause.** A builder follows the rival's heads from the top, so it dropped its own batches as replaced before it came to the witnessed one. A builder that had gone astray had set them aside, and storing the rival's batches deleted them.

**Fix.** The builder follows each answer of heads down to its witnessed batch first, and displaces nothing after a fork. It stores no batch over one that is set aside until the heads lead to its witnessed batch, or are lost.

**Cost.** A builder that has leapt may wait for one more fetch of heads. The look ahead covers one answer, of up to 2,048 heads, and not heads that come from single notices.

**Test.** `TestABuilderThatMeetsAForkKeepsItsBatchesAboveTheFirmOne` fails without the fix.
