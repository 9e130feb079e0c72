# Bug 765: a builder leapt past a round that needed its vote (closed)

**Found by** an independent test of the fix of [bug 630](bug-630-a-halt-outlasts-its-cause.md), by reading. It was shown in the real engine in virtual time, and not on real processes.

**How it showed.** A builder returned to a halt and joined the others' round. The other three then lost power, and two came back. With one builder of four down, the chain stood for good.

**Cause.** A builder announces a round before its log has synced the votes that led there. So those two came back in the round before, a vote short. The one that had leapt had none of that round's votes, and could no longer cast its own.

**Fix.** A builder joins the round before the one that was announced. A quorum has signed there or later, and each synced its log first. That round's votes then lead it on.

**Cost.** One more wait at the end of a round. On real processes the next block came 7 s after a halt of 60 s, and 10 s and 14 s after halts of 400 s. The first fix had 6, 13 and 11 s.

**Test.** `TestTheChainGoesOnThoughThoseWhoAnnouncedARoundForgetIt`.
