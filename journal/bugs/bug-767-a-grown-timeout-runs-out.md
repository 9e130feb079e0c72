# Bug 767: after a long halt, a grown timeout still runs out (open in part)

**Found by** an independent test of the fix of [bug 630](bug-630-a-halt-outlasts-its-cause.md), whose page admits it. It had no mark, and no line among the known issues.

**How it shows.** A block is owed within 20 ticks and a few intervals, once under a third of the builders are away. After a halt in which rounds went on failing, it can take longer.
On real processes on busy cores, after builders had come and gone four times, it took 20 s with four builders and 24.5 s with seven. In virtual time it takes 12 to 14 s after a halt of seven minutes, where 10.4 s are allowed.

**Cause.** Timeouts begin anew when a builder returns, but the one that is under way has been set already. It grows with the square root of the halt's length.
And a second return begins nothing anew until twice as many rounds have passed.

Traces showed two more causes. A late round's block is dated far ahead, and voters hear nothing while they hold their votes for it. And a return went unnoticed if the builder had voted in the round before, had cast only a precommit, or had sent the round's last message.

**Fix.** On a return, the step that is under way is timed afresh. A new stream from a builder ends a vote's hold, if a fresh round would be sooner. A builder that leaps to the others' round begins its own timeouts anew.
In virtual time, after 24 to 27 failed rounds, the next block took at most 1.9 s in 32 runs. With only the first of these changes it took up to 30 s.

**Cost.** One more private field of CometBFT is used. A hostile builder that dials again can fail a late round, as often as timeouts may begin anew.

**Tests.** `TestABlockComesWithinTwentyTicksOfTheEndOfALongHalt` was the expected failure. `TestAHaltEndsSoonThoughVotesAreHeldForABlockThatIsDatedAhead` fails without the fix too.

**What is left.** A second return at one height still begins nothing anew until twice as many rounds have passed: `TestTimeoutsBeginAnewAtASecondReturnToo` is expected to fail.
Without that rule, one hostile builder could keep timeouts too short for a slow network for ever, which `TestBuildersThatComeAndGoKeepNoTimeoutsShort` forbids.
