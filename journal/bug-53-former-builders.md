# Bug 53: former builders can mislead a node that has no checkpoint (open)

**How it shows.** A quorum of former builders can mislead a new or wiped node that has no checkpoint, while genesis is within the trusting period; and old evidence can't be judged once the builders have changed. `TestANodeWithOnlyGenesisTakesNoFalsePastFromAFormerQuorum` shows the first. `conformance/outside/run former-builders` shows the second.

**Cause.** A node with only genesis is a light client with nothing newer to go by, and a former quorum still has its keys.

**Fix.** None was built, so there is no cost to record.

**No rule can mend the first half for a node that has only genesis.** Take two networks with one genesis. In one the founders are still the builders. In the other they have left, and send the node just what they would have sent in the first.
The node can't tell which it is in, so it either joins both or neither. "An empty folder needs a checkpoint once the builders have changed" is no way out, since that they have changed is what it isn't told.
To join neither is to need a checkpoint at every wipe, which a short `--trusting-period` already gives, at the price of an operator for every node that was away for that long.

**Left to try.** A node that hears both histories could stop, where it now keeps the first. For old evidence, a builder could serve the heads from it up to the next change of builders, which the roster knows by its hash.
Relays already get such a `chain.Trail`. At 232 bytes a block that is 2 MB for a day at the target, so heads would want a tree of the earlier ones. Meanwhile `verify` says that it can't judge, and nothing false.

**Attacked,** by reading. The argument holds only while founders still have their old keys. With keys that evolve, and that an honest builder erases as it goes, those who were honest while they had seats can't sign a false past afterwards.
So a fix exists, at a high price: another scheme of signatures, and no backup of a builder's keys. Nobody has tried it.
