# Bug 150: `roster submit` waited for a builder that could hear no more

**Found by** a tester of the operator's tools.

**How it showed.** One request replaced every builder. The one that was asked missed the next block, and the rest then refused its key. The command waited out its five minutes, and the chain with it, since the new keys start when it returns.

**Cause.** It asks one node, and went on though that could learn nothing.

**Fix.** Once a builder that goes has had no link for 10 s, the command ends, and says to submit again to a relay or another builder, which knows. It doesn't report success: a cut looks the same, and the old keys may still be needed.

**Test.** `TestSubmitWaitsForNoBuilderThatIsShutOut` fails without it.

**Cost.** In that case the operator runs a second command, and the chain stands for 10 s longer.

**Attacked** by a tester who did not write it, on real processes. The first case still showed if two builders missed the block: they kept their link with each other, and the command waited out its time.
It also said "shut out" of a lone builder whose relays were down, though its old key was still needed. A builder now counts as shut out if it has no link with a relay, and too few with builders to decide the block.
The test has a case for two, which failed before. On the same stuck networks the old command timed out, and the new one said so after 10 s. A second `submit`, to a relay, succeeded.

**Attacked** by a tester who did not write it. On real processes, when one request replaced every builder, `submit` ended in 5 s with no fault and in 13 s when the builder that it asked was paused. When that builder was killed and missed the amendment's own block, it still waited out its time, in two runs of two (bug 181); the message about being shut out was only read.
