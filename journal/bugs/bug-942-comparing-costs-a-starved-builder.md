# Bug 942: with no chain, starved builders miss a shortage's terms (open)

**Found by** the simulated tests, as the cost of the fix for [bug 710](bug-710-twins-split-the-builders.md).

**How it shows.** A builder that loses 84% of its core has 119 of 4,074 pairs late, where 1% may be. With all builders starved under attack, 166 pairs pass the 20 ticks by up to 1.7, beside what [bug 73](bug-73-builders-behind-under-attack.md) causes there.

**Cause.** Builders now call each other to compare their segments, and a starved one pays for the calls that it refuses. The first case passes without the calls.
The second only used to pass by chance: with seeds 2 to 4, the earlier code has 42 to 551 such pairs.

**Left to try.** Call no builder whose beats say that it is shedding.

**Expected failures:** `TestABuilderThatIsASecondBehindForWantOfCoresKeepsAShortagesTerms`, and `open/builders-fall-behind-under-attack`.
