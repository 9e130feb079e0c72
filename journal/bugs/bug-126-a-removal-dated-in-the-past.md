# Bug 126: a removal took force in the past, and acknowledged items were lost (fixed)

**Found by** a tester of the operator's tools, by random kills on real processes.

**How it showed.** The builders were killed while they voted on a block that replaced a relay's key, and came back after 15 s. Nothing was cut, and no disk was lost.
They decided the block that they were locked on, with its old date. All that the relay had acknowledged from 6 s after that date was void: 28 to 42 items in three runs. None was included.

**Cause.** A term ends 12 ticks after its block's date, and a block can be decided any time after that. Nobody carried the items of a void segment. That is the cause of [bug 38](bug-38-removed-while-cut-off.md), which was thought to need a cut.

**Fix.** That bug's: the keepers [salvage](../../docs/protocol/mempool.md#salvage) the items, in segments of their own. So does the seat's next key, if it starts on the same folder.
A term still ends by its block's date. To count from the next block's would have mended only this way of hearing late, and no certificate of an amendment has that date.

**Tests.** `TestTheKeepersCarryWhatARelayAcknowledgedAfterItsRemoval` and `TestASeatsNextKeyCarriesWhatTheLastAcknowledgedTooLate` failed before. The tester's run, played again, lost no item with `replace`, nor with `remove` once [bug 129](bug-129-an-amendment-before-its-notice.md) was mended.

**Cost,** and what is left where the keepers go too: see bug 38.

**Attacked** by a tester who did not write it, on real processes. The first case no longer shows. Nor was an item lost, included twice or included after its expiry with provers behind sockets, with keepers that were killed three times as they salvaged,
with two shards and the next key on an empty folder, or with every relay replaced at once (one run each). The new kind of part was only read: it opens a verified statement down to a digest, so it yields no ID that was not proven.
A keeper copies only what is live, so a removed key gets nothing in through one that has heard. Near the rating a salvage has clients refused, which is [bug 167](bug-167-a-salvage-looks-like-an-overload.md).
