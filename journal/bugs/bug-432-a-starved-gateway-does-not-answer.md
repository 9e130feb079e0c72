# Bug 432: a starved gateway leaves requests unanswered (open)

**Found** by [one run](../../docs/results/large-50k-1.json) at 50,000 items a second [on real machines](../large-on-real-machines.md), at 2cf83c1.

**How it shows.** The busiest gateway left 57,000 items unanswered, and refused 81,000 as `upload_too_slow`. Promise 5 wants a refusal within 2 s.
Its host stole 3.4 of its 8 cores, so the audit counted those items apart.

**The cause is unknown.** The lab's clients ran on the same cores, so it may be they that gave way.

**Left to try.** Starve one gateway whose clients have cores of their own.

**Test.** None yet.
