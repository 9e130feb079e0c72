# Bug 211: another network's checkpoint raised a false alarm for a fork

**Found by** a tester of the operator's tools.

**How it showed.** Nodes that were given a checkpoint of another network started, and then stopped with ChainForked, which tells operators to empty folders. `verify` called a true batch not valid.

**Cause.** A checkpoint did not name its network, and one with no amendments fits any roster.

**Fix.** It names it, and another network's is refused with that reason.

**Test.** `TestANodeRefusesAnotherNetworksCheckpoint` fails without it. In the first case `verify` and the relay now refused it.

**Cost.** A checkpoint has 8 more bytes, so older ones are not read. That includes those in a node's folder.

**Attacked** by a tester who did not write it. In one run `verify`, a relay and a builder each refused another network's checkpoint, with that reason and status 2. Without the setting both nodes came back with no alarm.
