# Bug 220: a builder that was behind was vouched for by its own echo

**Found by** a tester of the clients.

**How it showed.** One of two builders had a full disk, and rightly said 503. Then the other restarted. The first now gave an old `latest` and short lists, and called final items `covered`:
for 1 to 2 s, or for as long as half of the relays were paused. It showed with the rollup, and with two or three stock builders.

**Cause.** A builder is current if all the others name nothing higher as witnessed ([bug 43](bug-43-stale-builder.md)). That takes each Beat to cover its builder's earlier lives too.
But one that had restarted took the laggard's own height as witnessed, and stopped saying that it was surveying as soon as it had any.

**Fix.** It says so until it has surveyed the relays, and takes as witnessed both the tip that it had then and the height on its disk. No earlier life can have served more.

**Tests.** `TestABuilderThatIsBehindIsNotCurrentByItsOwnEcho` fails without the fix, on the builder's own disk, an old one and an empty one. On real processes the tester's four cases gave no wrong answer, in one run each.

**Cost.** No format has changed. A builder that restarts speaks for the others only after its survey. Where they need its word, they say 503 until then, and so for as long as 45% of the relays are away.

**What is left.** A builder that knows of no witnessed batch still says so once it has surveyed, or a launch would say 503 for longer. Only another that knows of none goes by that.
So if one has been stuck since before the first batch, and the others lose their disks, it can deny what they served until they have counted a batch again.
`TestABuilderThatMissedTheFirstBatchGoesByNoneThatHasForgottenServingIt` shows it, and is expected to fail. It has not been seen on real processes.
