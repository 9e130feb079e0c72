# Bug 39: two processes with one key both accepted (fixed)

**Found by** the review at 2efa78f.

**How it showed.** Both gave their segments the same names. Peers keep one of each name, so items expired.

**Cause.** A relay already called its own address to find a twin, but only reported it.

**Fix.** The process at the roster's address is the relay. One whose call is answered by another refuses items, calls again every 10 s, and takes over when the other has gone.
One that can't reach that address, as behind a NAT, has three peers call it and say which run answered. Until one of them answers, its last finding stands, so one failed call is no longer taken for the twin's end. It accepts nothing before the first finding.
The run that answers signs the relay's challenge, so no peer can invent a twin. A relay that sees a batch give the name of one of its segments to another [salvages](../../docs/protocol/mempool.md#salvage) its items, in a new segment. So do that segment's keepers, in case the process has gone. At first it said `covered` until they expired, and then `lost`.

**Tests.** `TestOfTwoRelaysWithOneKeyOnlyTheOneAtItsAddressAccepts`, and `TestARelayThatCannotReachItsTwinAcceptsNothing`, which failed before the peers called. `TestNoPeerMakesARelayThatTakesNoCallsBelieveInATwin` failed before the signature, and `TestARelayPutsTheItemsOfASegmentWhoseNameWentToATwinInAnother` and `TestATwinsItemIsIncludedFromAnyOneDisk` before salvage.

**Cost.** A relay that is started beside its old process at another address refuses for up to 10 s after that has stopped. One that can't call itself makes up to six more handshakes and three signatures each time, and waits for the first of those as it starts.
Salvage changes the relation that every prover implements. A hostile relay that signs rivals can have each keeper carry another version's items, so keepers use only the credit that their clients leave, and none in an overload.

**Still open.** The address must tell them apart. `TestOfTwinsThatTheirAddressDoesNotTellApartOnlyOneAccepts` is expected to fail.

- If it leads each side of a cut to its own twin, each sees just what a lone relay sees in that cut, where it must accept. So neither can refuse.
- If it leads to neither, both accept. To refuse then would stop every relay that takes no calls.
- If it moves to a new process, the old one accepts until its next call, which comes when it loses a link, and at most every 10 s. For the new one to wait out a lease would delay every start.

An outrivalled item is then late by a block at least, and a short-lived one can expire. It is lost if its process has gone, and its keepers are builders or stay in an overload.

**Attacked.** Someone who did not write it read the first fix and ran its tests, and found that one failed call ended the refusal. Another read the second, and wrote the test of the peer that lies.
A third broke `lost`: an item that its client had given to both twins was called that, though the batch that took the name included it. The batch's tags now tell: `TestAnItemThatATwinsSegmentHasIncludedIsNotCalledLost` fails without that. The signed call-back held, by reading.

**Attacked** by a tester who did not write it: the salvage, once, on real processes. Twins whose address led to neither both accepted for 30 s, and then both lost their disks. Each acknowledged item was included once. Peers banned their key for sending too often, and both twins reported damage.

**Two more were tried,** on real processes, with twins whose address led to neither, for 30 s. Each had one run, on a busy machine. No acknowledged item was lost in any.

| | the twins acknowledged | final after, at the median | at worst |
| --- | --- | --- | --- |
| as it is | 79 and 28 | 3.7 s | 7.1 s |
| keepers salvage once they have seen a proven rival | 79 and 42 | 3.7 s | 5.0 s |
| a twin refuses for 20 s when a batch outrivals it | 33 and 4 | 3.6 s | 4.8 s |

The first gains about a block, and has keepers carry every item of any relay that has ever signed a rival. With the second both twins lost names, so both refused most of the time. Neither stops both from accepting at first, or does anything across a cut. Neither was kept.

**Left to try.** A builder that keeps an outrivalled segment could hand it to a feed, as a [bequest](bug-38-removed-while-cut-off.md) does. That is not built.

## Since the builders hold the replicas

That is now built: [heirs.md](../heirs.md). A builder that vouched for the losing twin's segment bequeaths it, from memory or from its disk, so the items no longer depend on the twin or on its peers. `TestATwinsItemIsIncludedFromAnyOneDisk` fails without it.
Both twins can still accept, and the losing one's items are late.

## How it was fixed

Both twins can accept, as the fault model allows, and that no longer costs an item. Builders pass the losing twin's segment to each other, and the next block takes it, whoever proposes: [orphans.md](../orphans.md).
`TestAllThatTwinsToldAsReplicatedIsIncluded` has whole nodes, and `TestEachBlockTakesAnotherTwinsSegmentsWhoeverProposes` counts the blocks.
They replace the test that only one twin accepts, which no design can pass.
