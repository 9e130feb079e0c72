# Bug 225: pieces waited for a vacant seat, until new ones had pushed them out

**Found by** a tester of operations.

**How it showed.** A network had one builder, one spare seat and three relays. After 150 batches of 0.5 s the builder lost its disk. The relays had every piece, but the batches came back at one in 3 s.
The chain gave up most of them, and went on. After 110 s its new pieces had pushed out the first 89, which were final and were then on no disk. With no spare seat all came back in 6.4 s.

**Cause.** When a quorum lack a batch, a builder waits 3 s for the rest, since one that is busy may have it. It asked the relays only after that. A vacant seat or a dead builder cost the whole wait, for each batch and each notice.

**Fix.** That wait is for giving a batch up, and rebuilding one needs none: the chain's heads say whether it is right. So if none of the rest has been of use for 3 s, the builder asks for the pieces while it waits.
If they don't come, it waits as long as before, and asks again. Not waiting for vacant seats would have left the dead builder, and given relays less time to come back.

**Tests.** `TestPiecesDoNotWaitForABuilderThatIsNotThere` fails without the fix, for a vacant seat, a dead builder and one that hangs: nine batches took 56 s, where 2 would do.
`TestRelaysThatLackABatchShortenNoWaitForIt` holds with and without it. On real processes the tester's case had all 150 back after 7.2 s, and gave none up, in one run.
With one builder of four dead and the others' batches deleted, all were back after 9 s, against 52 s without the fix, in one run each.

**Cost.** No format has changed. While a builder is away, relays are asked twice for what they lack too. If one of them hangs, such a batch is given up 2 s later.

**What is left.** A builder that keeps sending is waited for, up to 45 s for each batch, before the pieces are tried. So a liar can still hold the rebuilding up until they are gone.
`TestPiecesDoNotWaitForALiarThatKeepsSending` shows the delay, and is expected to fail. It has not been tried on real processes.
Asking for the pieces beside every sender should mend it. That was not built: on a thin line they would crowd out an honest builder's answer, as in bug 187.

**Attacked** by a tester who did not write it. The first case had all 150 batches back in 7.2 s; with two shards and two spare seats, a paused builder or a paused relay, 80 were back within 6 s, in one run each. With most notices deleted at every relay too, a spare seat still had the chain give up a batch that then came back, in 2 runs of 2, and in neither of 2 without that seat. A build whose search for tags also tries the pieces at once gave none up in 2 runs.

**The fix misses one path,** which that tester found: a notice that is sought for its tags still waits 3 s. With most notices lost at every relay too, the chain gave up a batch that then came back, in 2 runs of 2.
`TestNorDoThoseOfANoticeThatIsSoughtForItsTags` shows the wait, and is expected to fail. Two mends were built, and both were undone.

- Asking for the pieces meanwhile gave nothing up in that case. But one height is withdrawn at a time, and a lower one held the turn while it waited for the one above, as another tester read. With every builder wiped and a spare seat, the batches took 11 s where they had taken 4.
- Waiting for the one above before taking the turn brought both cases to 1 s, on real processes. But `TestABuilderThatDripsNoticesCannotUseUpTheTimeForRelays` then missed its limit, 150 times of 150. Why was not traced, so this is worth taking up again.

## Closed

The race was between the rebuilding and new pieces, and each mend had only made the rebuilding faster. The missing invariant: **no piece is pushed out while its builder lacks the batch.**
A builder now deals nothing while its relays have pieces at or below a hole in its history, until a whole pass of the backfill has tried them. `final` waits meanwhile. `TestNothingNewIsDealtWhileRelaysHaveABatchThatTheBuilderLacks` fails without that.

It also asks for the pieces as soon as a quorum lack something, whoever keeps sending. That now works for a sought notice too: [the heads](../heads.md) check it, so no withdrawal waits for the notice above. Both expected failures pass.

**Not kept.** To wait until the relays are known to lack the hole would never end beside one dead relay of three, where one piece is enough.
