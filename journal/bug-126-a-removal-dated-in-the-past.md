# Bug 126: a removal took force in the past, and acknowledged items were lost (fixed)

**Found by** a tester of the operator's tools, by random kills on real processes.

**How it showed.** The builders were killed while they voted on a block that replaced a relay's key, and came back after 15 s. Nothing was cut, and no disk was lost.
They decided the block that they were locked on, with its old date. All that the relay had acknowledged from 6 s after that date was void: 28 to 42 items in three runs. None was included.

**Cause.** A term ends 12 ticks after its block's date, and a block can be decided any time after that. Nobody carried the items of a void segment. That is the cause of [bug 38](bug-38-removed-while-cut-off.md), which was thought to need a cut.

**Fix.** That bug's: the keepers [salvage](../docs/protocol.md#salvage) the items, in segments of their own. So does the seat's next key, if it starts on the same folder.
A term still ends by its block's date. To count from the next block's would have mended only this way of hearing late, and no certificate of an amendment has that date.

**Tests.** `TestTheKeepersCarryWhatARelayAcknowledgedAfterItsRemoval` and `TestASeatsNextKeyCarriesWhatTheLastAcknowledgedTooLate` failed before. The tester's run, played again, lost no item with `replace`, nor with `remove` once [bug 129](bug-129-an-amendment-before-its-notice.md) was mended.

**Cost,** and what is left where the keepers go too: see bug 38.
