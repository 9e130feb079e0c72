# Bug 62: one testimony took a starting builder to 4 GB

**Found by** the review at 2efa78f.

**How it showed.** A hostile builder answered with 10 MB of empty votes, twice a second.

**Cause.** Three bytes make a vote of 200, and all were decoded before 66 were kept. Questions overlap, so answers piled up too.

**Fix.** Only 66 votes are decoded. Of one witness's overlapping answers only one may have a notice of over 512 KiB. Answers are decoded one at a time, and a witness that has had its budget is not asked until that is paid.

**Tests.** `TestATestimonyOfEmptyVotesDecodesToLittle` and `TestAWitnessCannotPileUpLargeAnswers`, in `internal/world/engine/comet`. On real processes, the builder now stayed within 80 MB, in two starts.

**Cost.** By the sums, with 40 builders an honest answer with a notice of 5 MB puts the next question to that witness off by about 6 s.

**Attacked.** Someone who did not write it read the decoder and its budget, and found nothing. No new attack was run.
