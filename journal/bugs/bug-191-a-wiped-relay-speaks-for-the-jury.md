# Bug 191: a wiped relay let builders on old disks deny a final batch

**Found by** a tester of the witnesses, who attacked the fix of [bug 143](bug-143-a-quorum-that-has-forgotten.md).

**How it showed.** Three builders were on old disks. Across a cut, two relays of three witnessed batches 5 and 6 at the fourth. One of those relays then lost its disk, and came up beside the three.
They gave 404 for batch 5, and an old `latest`, until the run ended 45 s later.

**Cause.** A quorum of builders is current while it hears a quorum of the jury, since one of those would know of any witnessed batch. Blank pledges counted for that, though a survey and a count of witnesses both set them apart.

**Fix.** A pledge that is blank and unsure counts only at a launch, or while every juror is heard.

**Test.** `TestAWipedRelayIsNoWordOfTheJuryWhileAnotherMayKnowBetter` fails without it. The first case was played twice more, and no builder gave a 404.
But there the three had ended their survey before the cut, and soon decided a rival that was never served. So only the first seconds of those runs bear on this fix.

**Cost.** While a builder and a relay are away, and the quorum needs a wiped relay, lists are 503 until that has saved a fresh notice.
A relay on an old disk that doesn't show still counts, and so do wiped ones if every witness is among them: see [bug 135](bug-135-a-witness-that-has-forgotten.md).

**Attacked** by a tester who did not write it. In the first case, on real processes, the three builders now gave 404 until 4.4 s after the fourth had served the batch, where 3 s are promised, and then only 503: two runs. When the wiped relay started 7 s after its cut had healed, they gave no 404 at all (one run). So pledges that had waited out the cut are the likely cause, but that was not traced.
