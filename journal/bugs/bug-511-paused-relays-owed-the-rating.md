# Bug 511: the outside check held paused relays to the rating (the judge was wrong)

**Found by** [the outside check](../reviews/review-from-outside-of-fates.md), with seed 810855. Four relays accepted 32% of their rating in 10 s of an overload, and promise 22 wants 90%.

**Wrong guess.** Three of the relays had just restarted, and the network had a fee market. We simulated that 32 times: with and without fees, at two loads, with restarts together and in turn. None accepted too little.

**Cause.** The same seed on real processes gave 36%, in the 10 s from 30.15 s. Its record shows that the script had paused all four relays from 33.2 to 40.2 s.
The judge owes the 90% only where over 125% of the rating was offered to relays that answered, or in every window if there is no such one. A paused relay answers as it resumes, so its load counted, though a dead relay's did not. No system could have passed.

**Fix.** A request that was sent to a paused or starting relay, and that the relay did not take, is no longer counted as offered. If no window is then offered 125%, those that were offered over 100% owe the 90%. The lab's audit leaves paused relays out too.

Leaving out only the paused relays was not enough. The record then showed 86% in a window in which dead and starting relays had been sent 299 of 813 items, and the others had accepted all of the rest.
