# Review of guessed times

An independent test of the fixes of bugs 772, 773 and 775. It also read those of bugs 771, 702, 743, 744, 745 and 747, and found nothing there, but ran none of those on real processes.

## Found

[Bug 776](../bugs/bug-776-a-guess-takes-one-builders-word.md), now fixed: among two or three builders, a guess took one builder's wrong time.

## Held

- On real processes, a far relay that restarted an hour slow delivered all ten items in its log. So did relays with right clocks beside two fast builders of four.
- In virtual time, 1,479 random restarts beside a cut-off site with fast clocks, and beside lying builders, among two to seven builders. After the fix no guess made a builder trust a wrong time. Nor did liars alone make a relay trust one by a guess.

## What remains

A third of the builders overrule a starting relay's clock, and that many may be wrong together within the fault model. In 85 of those restarts the node trusted a wrong time with or without guesses. In 19 more a relay did so only with them, and four of those had a right clock. One of the four followed one builder of three and most of its relays.
One real run of three showed a right clock set in this way, and lost nothing. In 808 virtual restarts of a relay, its logged item always arrived once the cut and the clocks were mended.

## Tests

The fixes loosened no test. They moved the bodies of three tests or helpers into shared functions, and one fake transport now reports its connection. Their new tests for Go passed 15 runs on busy cores, but for one of the client's and the browser's, which were not run. Nor were Python's.

The stage can tell a node of a second link to a peer without ending the first, if links are redialled across a cut that only delays messages. The node then panics. The real host ends the old link first.
