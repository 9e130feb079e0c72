# Bug 143: builders on old disks said 404 of what another served as final

**Found by** a tester of the core.

**How it showed.** Three builders of four came back without batches 6 and 7, and surveyed two relays of three. One of those then moved to the fourth builder's side of a cut, and witnessed both. For 35 s the three gave 404 for them, and an old `latest`.

**Cause.** A builder took itself as current on the word of a quorum of builders, and of a survey that might be long past.

**Fix.** A quorum's word counts only as of when a quorum of the jury was last heard. Any witnessed batch is known to one of those. The word of all builders is enough as before.
To leave out the builders that are in doubt would not do, since an old disk need not show.

**Test.** `TestBuildersOnOldDisksAreNotCurrentOnceTheyHaveLostTheJury` fails without it.

**Cost.** With a builder away and 45% of the relays too, lists are 503 even if the chain stands still. They were already if it went on.

**Attacked** by a tester who did not write it. In the first case, on real processes, the three builders still gave 404 for up to 3 s after the fourth had served the batch, and then 503: three runs.
With blocks 20 s apart and a builder and a relay dead, all 300 lists were given; with 400 ms more on every message, 10 of 300 were 503. Why was not traced.

## Ten ticks, where six are promised

A pledge that says nothing new comes only every four ticks, and may take one more. A builder took itself as current until the next was overdue, and then answered for its five ticks on top of that.

**Fix.** Once the pledges are overdue, it is current only as of the last, and so stops at once. It also counts the ticks that it has missed in a pause. After a long one it doesn't go by the first pledges, which may have waited that out.

**Tests.** `TestBuildersOnOldDisksNoticeWithinSixTicksThatTheyHaveLostTheJury` was expected to fail, and passes with two ticks fewer than it allowed. `TestABuilderThatWasPausedGoesByNoWordOfTheJuryFromBeforeThat` plays the pause.
In the first case, once with each build on busy cores, the last 404 came 2.9 s after the fourth builder had served the batch, and now none came after that.
With blocks 20 s apart and a builder and a relay dead, all 300 lists were given; with 400 ms more on every message, 10 were 503, and 8 before.

**Cost.** No more pledges are sent. While a builder is away, lists are 503 whenever the quorum's pledges are over a tick late, where five more were allowed, and for up to six ticks after a pause.
A pledge was still dated by when it came, so the time that it spent on the way was not counted.
That is the likely cause of the 404s that a tester saw until 4.4 s after a batch was served, in the case of [bug 191](bug-191-a-wiped-relay-speaks-for-the-jury.md).

**Attacked** by a tester who did not write it. On real processes, when the relay that had witnessed at the fourth builder lost its disk and came up beside the other three, they gave 404 for the final batch for all 45 s that were watched: three runs of three, which is bug 191. With its disk kept, they gave only 503.

## A pledge that was long on its way

**Fix.** A builder's pledge has its count of ticks. A relay echoes that under its tag, with the whole ticks that it has held it, and the builder dates the relay's word by the echo.
So the date is never later than the pledge was made, whoever has held it up. Nor does it count as word of the jury any longer that more is witnessed, since old pledges can bring that about too.

**Tests.** `TestAPledgeThatWasLongOnItsWayMakesNoBuilderCurrent` was expected to fail, and passes. `TestABatchThatOldPledgesWitnessMakesNoBuilderCurrent` and `TestNoBuilderCanPassAnOldPledgeOnAsNew` fail without the fix too.
On real processes a builder and a relay of three were dead, and a second relay was cut off, and paused before the cut healed. Lists were given until 3.7 s after the pause before the fix, and 2.5 s after it: once each.
With longer cuts neither build gave any after the healing. A play of the first case, with old disks, showed no late 404 with either build, so the 4.4 s were not seen again.

**Cost.** A pledge has a new field, of one to four bytes. The way there and back now counts against the five ticks, so a relay repeats its pledge every two ticks and not four: with blocks 2 s apart or more, up to twice as many.
While a builder is away, lists are 503 more often on slow links. With a builder and a relay dead, round trips of 20 to 200 ms and blocks 2 s apart, all 300 lists were given, and so they were with 150 ms more on every message.
With 400 ms more, 207 of 300 were 503, and 115 before. That was one run of each, on busy cores.

**Attacked** by a tester who did not write it. On real processes with one builder of seven dead, and then a third of the relays too, every list was given, also with 100 ms more on each message (two runs); so it was with a builder cut from another or from all relays (one run). With a builder dead and the relays' messages 4 s late, lists were 503, as with the build before, and they came back after pauses of a builder or of the relays. The first case, with old disks, was not played again.
