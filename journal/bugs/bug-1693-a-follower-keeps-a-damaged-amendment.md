# Bug 1693: a running follower never fetched a damaged amendment again

**Found by** the play `roster` of `conformance/followers.py`, once: `roster history` got a 503 from a follower whose disk had been damaged. By reading, that 503 lasted until a restart.

**Fix.** A follower that can't read an amendment verifies an upstream's from genesis on, and replaces the file. Relays and builders still mend theirs at their next start.

**Tests.** `TestADamagedAmendmentIsMendedFromItsOwnChainAlone`. Damage shows only when a file is read, so the play now reads a damaged follower's roster once before it asks for the history.
