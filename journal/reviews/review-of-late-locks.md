# A review of late locks, passes and outrun checks

An independent test, by a model, of 3bd05029, 5d9ce77b and 2b16790f.

## What broke

Both were found with real engines in virtual time.

- [Bug 1680](../bugs/bug-1680-declining-drops-the-block.md), fixed: a builder that declined to lock again could not take up a commit of its earlier round.
- [Bug 23](../bugs/bug-23-one-turn-fails-the-rest.md#the-cure-is-partial), open again: an endorsement can reach the next proposer after its wait.

## What held

- **By reading,** no way was found to decide two blocks or to sign against a lock. To decline is to precommit no block, and the signer keeps its lock. A pass and an ended check give only prevotes for no block.
- **On real processes,** before the fix of bug 1680, `tidewater forks --hostile` ran seeds 1 to 6, changed to have 7 to 13 builders, blocks 1 s apart, and no lost disks. It kills and pauses builders, while a third equivocate, run as twins or propose wrong blocks. All six recovered, with 342 batches and no fork. Whether any builder declined or passed is not known.
- **Under the race detector,** 141 of the engine's tests passed, with no race reported. In five sweeps the detector itself crashed (`CHECK failed: tsan_rtl.cpp:346`). The run was stopped for its memory before the last few ended.

## The changed tests

| test | verdict |
| --- | --- |
| `TestLocksInEverySecondTurnOutlastNoDefaultLife` | Stricter in form: the mark became an assertion, with the same bound. But its attacker no longer locks anybody, so it does not show that the bound holds. |
| `TestALockThatComesBeforeWordOfTheNextRoundFailsNoHonestTurn` | Stricter: the mark became an assertion. The victim must still have seen the quorum in that round, and to decline is the cure. |
| `TestALockThatOneBuilderWasShownFailsNoFurtherTurns` | As strict: the victim must still lock, and another builder must still propose its block. |
