# Bug 187: a slow batch that the next block needed never came

**Found by** a tester who attacked the fix of [bug 17](bug-17-batches-given-up-while-served.md).

**How it showed.** One builder of four was down, and another needed a batch that took a minute to send. It began from the first byte every 45 s, and no block came for as long as the tester waited.

**Cause.** Only the backfill went on with an answer that had been cut off. And a sender hung up on a line of under 52 KB/s, which a receiver would have waited for.

**Fix.** The keeper does so too. A sender gives each 64 KiB its time, where it was each 256.

**Test.** `TestABatchThatTheNextBlockNeedsComesThoughItTakesAMinuteToSend`, in `internal/world/engine/validator`, fails without the first. The second has none.
In the first case, on real processes, the chain now goes on after 153 s.

**Cost.** The first 45 s of the batch are sent twice. Large answers take four times as many writes.

**Attacked** by a tester who did not write it. On real processes, where two senders shared one line of 100 KB/s, the chain went on after 175 s, though the batch alone would take 26 s. At 60 KB/s, where it would take 43 s, no block came in the 5 minutes of the one run, and a sender had hung up. The calls to several builders probably starve each other on one thin line, so the fix does not cover that.

**Second fix.** The answers did starve each other: each fell under the useful rate, was cut off, and was asked for again at once.
Now a builder whose answer has twice broken off beside another's *yields* (`validator/line.go`): it is asked only while no other is sending a batch, and those that yield take turns.
That lasts 3 minutes, and doubles with each further break, so one sender is in the end left alone for long enough. Asking only one at a time from the start would let a liar that sends for hours keep out the rest.
The keeper asks those that yield before it skips anything.

**Tests.** `TestASlowBatchComesThoughTwoBuildersSendItOnOneLine` was an expected failure. `TestALiarCannotKeepABuilderThatYieldsFromBeingAsked` bounds what a liar gains.
On real processes, with 2.6 MB from two senders at 60 KB/s, the old code made no block in 330 s, and this went on after 182 s. With 2.1 and 0.5 MB it took 126 s.
At 40 KB/s it still made none in 330 s, probably since each proposal halved the one sender's rate for a few seconds. So an answer that is asked for again is now judged by its mean rate:
`TestALongAnswerIsListenedToWhileItsMeanRateIsUseful` fails without that. With 2.6 MB at 40 KB/s the chain then went on after 193 s, in a build that also had the wait that is described below and was not kept.

**Cost.** An honest builder whose answer breaks off twice beside a liar's is not asked for 3 minutes, or up to 48 if that goes on. If no other has the batch, and no quorum lacks it, the chain waits. A liar can send the bytes of a long answer early, and then drip.

**That left** a builder that needs many batches. With six, of 3.2 MB in all, the chain went on after 205 s at 60 KB/s, and not in 330 s at 40 or 30. With 17, of 4.6 MB, it did not in 300 s at 40 KB/s. Each is one run on real processes.
By reading, the keeper asks for up to 15 at once, and for runs beside them, and when the highest fails it cuts off the rest, which begin again from the first byte.
`TestManyBatchesComeInTimeThoughTwoBuildersSendThemOnOneThinLine` was expected to fail for that waste. It has no runs, handshakes or proposals on its line, and its batches do come in the end.

**Tried, and not kept.** A call that timed out behind another to the same builder waited for that and was made again, and every answer was judged by its mean rate. In virtual time six batches then took 70 s or less, where it was about 90.
But on real processes the 17 still did not come in 300 s.

**Attacked** by a tester who did not write it. On real processes, with 2.6 MB from two senders on one line of 40 KB/s, the chain went on after 137 s, in one run. No liar was played.

## No byte is asked for twice

Lingering and yielding are deleted. A builder keeps what each sender has sent of a batch, and asks that sender for the rest. An older release refuses that request, and is asked for the whole.
On a thin line each sender has one call at a time, for a batch or a notice. Of two that send the same batch, the slower rests, once.

That alone passed the marked test, but not the case on real processes: four builders, of which one is down and one needs 17 batches, 2.3 MB in all, through a proxy that gives all its traffic from builders 40 KB/s.

| build | the next block came after | what filled the line |
| --- | --- | --- |
| 2a9c06a | not in 330 s | |
| asks for the rest | not in 330 s | A starting builder questioned each other twice a second, each time with a handshake. |
| spaces those out, and takes turns once a call for a batch has stalled | 185 s, and in another run not in 330 | Ten calls for notices at once, probably: 380 answers of that size. Testimony also grows with the halt. |
| notices take turns too, and slow testimony is asked for less often | 178, 180 and 181 s; 259 s at 30 KB/s | |

**Tests.** `TestManyBatchesComeInTimeThoughTwoBuildersSendThemOnOneThinLine` was the expected failure. `TestABatchComesThoughEveryCallBreaksOff`, `TestBatchesComeThoughManyCallsAtOnceStallEachOther` and
`TestAStartingBuilderAsksLessOftenWhileNoAnswerComes` fail without the fix. The rest after slow testimony has no test of its own.

**Cost.** The batches alone would take 57 s there. Each sender can keep a batch's worth of bytes in a builder's memory, for up to four minutes after its last.
On a thin line a liar can delay a batch by as long as the honest sender would take, and by three minutes at most. A batch that takes over 45 s no longer comes from a sender of an older release.
