# Bug 372: a starting builder dealt before it saw its hole

**Found by** the gate. `TestNothingNewIsDealtWhileRelaysHaveABatchThatTheBuilderLacks` failed in 7 of 160 runs.

**Cause.** The keeper queued its first batch for dealing before it counted that batch as applied. With nothing applied, the history has no hole. So the deal did not wait, and could push out the only pieces of an older batch.

**Fix.** A batch is queued after it is applied. The test then passed 600 of 600 runs.
