# Bug 214: a builder that has forgotten its witnessed height waits for the founding relays

**Found by** a tester of the operator's tools.

**How it showed.** A network grew from 3 relays to 8, and then two founders went down. Batches stayed final. Then the only builder's `roster/witnessed/value` was damaged,
or three builders of four came back on empty disks. The chain went on, but they said 503 for every batch, and no story became final, until a founder returned.
Their status was `ready`, with no reason. With two later relays down instead, they served throughout.

**Cause.** A later jury counts only once a quorum of each earlier one has saved the amendment that ended it: see [bug 1](bug-01-witnesses.md). A builder knows that this
has happened from its disk, or from over a third of the builders. With neither it begins at the jury of genesis, and needs new pledges from a quorum of that.

By reading, neither `--give-up-on-relays` nor `--checkpoint` helps, and removing the dead relays does.

**Test.** `TestABuilderThatHasForgottenWhatIsWitnessedNeedsNoFounders` shows both cases, and is expected to fail.

**Attacked** by a tester who did not write it. Not attacked, since only a test that shows it was added.
