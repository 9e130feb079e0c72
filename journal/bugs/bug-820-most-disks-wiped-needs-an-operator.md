# Bug 820: after most disks are wiped, the chain waits for an operator (open)

**Found by** the outside check, as the cost of the fix of [bug 720](bug-720-empty-builders-and-one-witness.md).

**How it shows.** In `most-disks-lost` and `a-slow-survivor`, two relays of six keep their disks, and no more than one builder of four. The chain used to go on by itself.
The builders now ask for a renewed checkpoint, so those scripts play the operator, and check that they are asked to. The chain then stood for 8 and 10.5 s, in one run each on busy cores.
In the second, 47 of 725 requests ended `unconfirmed`, and 38 items were told as replicated late. That is over the share of bugs 240 and 241, and has this bug's mark. With a slower operator, items would expire.

**Why it can't be mended.** Take a second run, in which the nodes that kept their disks were cut off while the rest made one more batch final. Every node has the same state in both.
To go on in the first is to fork in the second.
