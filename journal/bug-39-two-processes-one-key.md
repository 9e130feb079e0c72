# Bug 39: two processes with one key both accepted (partly fixed)

**Found by** the review at 2efa78f.

**How it showed.** Both gave their segments the same names. Peers keep one of each name, so items expired.

**Cause.** A relay already called its own address to find a twin, but only reported it.

**Fix.** The process at the roster's address is the relay. One whose call is answered by another refuses items, calls again every 10 s, and takes over when the other has gone.
One that can't reach that address, as behind a NAT, has three peers call it and say which run answered. Until one of them answers, its last finding stands, so one failed call is no longer taken for the twin's end. It accepts nothing before the first finding.
The run that answers signs the relay's challenge, so no peer can invent a twin. And a relay that sees a batch give the name of one of its segments to another says `lost` of its items, where it said `covered` until they expired. The wallet then sends them again.

**Tests.** `TestOfTwoRelaysWithOneKeyOnlyTheOneAtItsAddressAccepts`, and `TestARelayThatCannotReachItsTwinAcceptsNothing`, which failed before the peers called. `TestNoPeerMakesARelayThatTakesNoCallsBelieveInATwin` failed before the signature, and `TestAnItemWhoseSegmentsNameWentToATwinIsCalledLostAndTakenAgain` fails without `lost`.

**Cost.** A relay that is started beside its old process at another address refuses for up to 10 s after that has stopped. One that can't call itself makes up to six more handshakes and three signatures each time, and waits for the first of those as it starts.

**Still open.** The address must tell them apart. `TestOfTwinsThatTheirAddressDoesNotTellApartOnlyOneAccepts` is expected to fail.

- If it leads each side of a cut to its own twin, each sees just what a lone relay sees in that cut, where it must accept. So neither can refuse, and an item that its client does not send again is lost.
- If it leads to neither, both accept. To refuse then would stop every relay that takes no calls.
- If it moves to a new process, the old one accepts until its next call, which comes when it loses a link, and at most every 10 s. For the new one to wait out a lease would delay every start.

**Attacked.** Someone who did not write it read the first fix and ran its tests, and found that one failed call ended the refusal. Another read the second, and wrote the test of the peer that lies.
A third broke `lost`: an item that its client had given to both twins was called that, though the batch that took the name included it. The batch's tags now tell: `TestAnItemThatATwinsSegmentHasIncludedIsNotCalledLost` fails without that. The signed call-back held, by reading.

**Left to try.** A relay whose name is taken could put the items in a new segment by itself. Their own proofs are gone by then, and to keep them is 128 KiB for each item through any cut. So a fold would have to take items from an earlier segment of its origin, which changes the relation that every prover implements.
