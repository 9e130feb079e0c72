# Bug 39: two processes with one key both accepted (partly fixed)

**How it showed.** Both gave their segments the same names. Peers keep one of each name, so items expired.

**Cause.** A relay already called its own address to find a twin, but only reported it.

**Fix.** The one whose call is answered by the other refuses items. It calls again every 10 s, and takes over when the other has gone. Test: `TestOfTwoRelaysWithOneKeyOnlyTheOneAtItsAddressAccepts`.

**Cost.** A relay that is started beside its old process at another address refuses for up to 10 s after that has stopped.

**Still open.** A twin that can't reach that address accepts: `TestARelayThatCannotReachItsTwinAcceptsNothing` is expected to fail. Refusing whenever the call fails would stop every relay that can't reach itself through its NAT. One that was running first accepts until its next call, and both go on taking each other's links. Not tried: having peers tell a relay that they have seen its twin.

**Attacked.** Someone who did not write it read it and ran its tests. One call that fails is taken for the twin's end, so the displaced one then accepts until it calls again: that is the open case too.
