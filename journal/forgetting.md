# A node that may have forgotten counts only with everybody

**Problem.** Bugs [135](bugs/bug-135-a-witness-that-has-forgotten.md), [141](bugs/bug-141-a-relay-pledges-both-branches.md) and [162](bugs/bug-162-a-wiped-relay-witnesses-twice.md) each made two batches final at one height. Each came from an exception that let the chain go on where it could not know.

**Invariant.** A node that may have forgotten counts only once the chain has gone on without it, or every builder and juror has answered or is given up by an operator.

| exception, now deleted | what it allowed | what waits now |
| --- | --- | --- |
| A quorum of empty relays was a launch | A second chain, while the relay that knew was away | A launch, for every node |
| A relay that was up when batch 1 was sealed was sure | A wiped relay witnessed the second chain's batches | The first batches, for every node |
| A wiped builder was content with a quorum of relays | One relay on an old disk hid a final batch | That builder, for every node or a fresh batch |
| Unsure pledges counted once every relay had pledged | A rival, while the builder that had served the first batch was away | Those pledges, for every builder too |
| A relay crossed a gap whose heads a quorum lacked | It pledged both branches | That relay, for the heads or a higher witnessed batch |

**What a builder's answer is.** A trial took its `witnessed` mark as "no rival". That has three holes: a builder that has restarted names nothing, a mark may be too old to place, and the builder can count a rival just after it has answered.
So a Beat between builders has `applied`, the newest batch that hashes link to all that the sender has served. Whoever has applied a batch counts no rival of it, so the answer can't go stale. It costs about 25 bytes a Beat.

**Tried on paper, and not kept.** To keep founders sure would end a launch's wait at the survey, a block or two sooner. But builders that are wiped during the first block, and a relay that is wiped between their next survey and its first batch, would still make two batches 1 final.

**A wrong guess.** It seemed enough for a wiped builder to wait for all while its disk has no witnessed batch. But it can count an old batch by the old relay's pledge, and save that. So it goes by its record of votes too, whose doubt outlives a restart.

**Cost.** One absent or hostile node holds up a launch, or the return from the loss of a third of the builders' disks, until operators name it. The status does name it. On one machine the lab and the outside check start their clocks after the launch. A run on many machines has a fixed start, so its warm-up must cover the launch if faults begin at once.
A relay that the quorum needs, and whose heads are lost everywhere, needs its operator.
