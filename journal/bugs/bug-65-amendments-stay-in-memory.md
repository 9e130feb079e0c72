# Bug 65: every amendment stayed in memory

**Found by** the review at 2efa78f.

**How it showed.** By reading: every node kept every amendment's certificate in memory, at 90 KB each with 40 builders, and one hostile member can add 96 a day until the builders remove it. A sharded relay has 11 MB to spare.

**Cause.** The roster held each certificate, though the disk had it too. So did the prover's client.

**Fix.** A certificate is in memory only until the disk has it. A peer's pull, `GET /v1/roster` and the prover's request for a title then read it from there, off the loop. A file that can't be read is reported as damage, and whoever asked is sent elsewhere. What stays in memory is the amendment's own changes, which the roster needs: about 200 bytes for a relay's seat, and 2 KB for a builder's.

**Test.** `TestAmendmentsThatAreOnTheDiskLeaveMemory`, which was expected to fail before, and `TestAmendmentsAreServedFromTheDiskAndAnUnreadableOneIsNoOffence`.

**Cost.** One read of the disk for each amendment that is served. A node whose file is damaged serves that amendment again only after a restart, when it fetches it anew. The disk still grows by up to 9 MB a day under that attack, as before: a node that joins from genesis needs every certificate.

**Attacked** by someone who did not write it, by reading only: when a certificate is released, who reads it afterwards, and what a failed read does. Nothing was found.
