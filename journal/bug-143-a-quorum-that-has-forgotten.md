# Bug 143: builders on old disks said 404 of what another served as final (open in part)

**Found by** a tester of the core.

**How it showed.** Three builders of four came back without batches 6 and 7, and surveyed two relays of three. One of those then moved to the fourth builder's side of a cut, and witnessed both. For 35 s the three gave 404 for them, and an old `latest`.

**Cause.** A builder took itself as current on the word of a quorum of builders, and of a survey that might be long past.

**Fix.** A quorum's word counts only as of when a quorum of the jury was last heard. Any witnessed batch is known to one of those. The word of all builders is enough as before.
To leave out the builders that are in doubt would not do, since an old disk need not show.

**Test.** `TestBuildersOnOldDisksAreNotCurrentOnceTheyHaveLostTheJury` fails without it.

**Cost.** With a builder away and 45% of the relays too, lists are 503 even if the chain stands still. They were already if it went on.

**Still open.** A pledge that says nothing new comes only every four ticks, so such builders notice in up to ten ticks, and not five. Six are promised, so a 404 or an old `latest` can last up to four ticks too long. `TestBuildersOnOldDisksNoticeWithinSixTicksThatTheyHaveLostTheJury` is expected to fail.

**Attacked** by a tester who did not write it. In the first case, on real processes, the three builders still gave 404 for up to 3 s after the fourth had served the batch, and then 503: three runs.
With blocks 20 s apart and a builder and a relay dead, all 300 lists were given; with 400 ms more on every message, 10 of 300 were 503. Why was not traced.

**Left to try.** Relays could pledge in every tick while a builder is away. That is four times the pledges, which every builder passes to every other, and was not measured. To allow less for the present pace would make healthy builders' lists 503 between pledges.
