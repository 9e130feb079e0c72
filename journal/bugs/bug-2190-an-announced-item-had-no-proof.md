# Bug 2190: a builder announced an item, and then had no proof of it (closed)

**Found by** the audit, in the longest run of [bug 2120](bug-2120-the-chain-never-resumes.md) on 160 real machines.

**How it showed.** A returning builder twice announced an item as covered, and then answered 404 for its proof, at 176 s and 190 s. By their numbers, both items had about a minute or more to live, and no block had come.

**Cause.** A builder announced every orphan that it inherited, and forgot the oldest once they took over 128 MiB or numbered over 32,768. A hostile builder could bring that about.
In that run, honest ones probably did: 14 returning builders bequeathed their stranded backlogs from 75 s on, at a pace that fills 128 MiB in about 90 s. The run kept no count of orphans, so that link is by arithmetic. A test shows the rest.

**Fix.** A builder forgets no orphan that it has announced (`orphan/announce.go`). Those with no room reserved may take half of the inherited room. It holds, offers and proposes further ones as before, and announces them once they have room.

| option | verdict |
| --- | --- |
| Answer "try again" in place of 404 while anything forgotten may be alive | Built, and dropped. The API promises a proof of all that was announced, and a hostile builder could have turned every 404 into a refusal. |
| Announce only orphans that have room reserved | Not built. It would announce a twin's excess segments late when no flood is under way. |

**Cost.** In a flood of bequests, orphans with no room are announced late or not at all, and only half of the inherited room is shared fairly among the givers.

**Test.** `TestABuilderHasAProofOfAllThatItAnnouncesInAFloodOfBequests` passes each of the two bounds. Both cases fail at f4aad09f.
