# Bug 176: a mistyped address halted a small chain at the next restart

**Found by** a tester of the operator's tools, who tried to break the fix of [bug 158](bug-158-only-the-lower-seat-dials.md).

**How it showed.** The last of two or three builders was moved to an address that nobody could reach, or joined with one. The chain went on, and nothing told of the mistake. Then another builder restarted, and never voted again. No request could move the first back.
A lone builder with such an address halted at its own restart, having heard one relay of three.

**Cause.** Only consensus dialled both ways. Testimony, batches and notices were fetched by calling a builder's address. Relays dial their builders, and a builder dials only one in each shard.

**Fix.** A builder that can dial another can be called by it. Each builder dials its own address, once for each that it is given. While that fails it warns, dials its relays, and leaves an idle connection with each other builder, on which that one can name any service. It makes the next as soon as one is used.

If two builders both have wrong addresses, neither knows where the other is. A chain that needs both halts until the operator says, with `--redirect`. That adds no trust: the handshake says who is there.

**Tests.** `TestAChainGoesOnWithABuilderWhoseAddressLeadsNowhere` failed before, with one builder and with two. `TestABuilderThatNobodyCanDialTakesCallsAndDialsItsFeeds` and `TestRedirectDialsTheRightAddressForAWrongOne` are of the parts.
The tester's runs with one, two and three builders, and with a join, now go on by themselves. One with both of two addresses wrong went on with `--redirect`, and the moves back were granted.

**Cost.** A service and a setting. One more handshake at each builder's start. A builder that can't reach its own address, as behind some routers, makes one with each other builder every 11 s, and a call to it can take 1.4 s longer to fail.
An address that leads to the builder only from its own machine is not noticed. The others then need `--redirect`.

**What failed.** Dialling only the relays that the layout gives the builder was too few, since it gives some to vacant seats.

**Attacked** by a tester who did not write it. On real processes, three builders of which one had a mistyped address, and four of which none could reach its own, went through random kills, pauses, wipes and restarts for 200 and 150 s. The chain always went on by itself, and every acknowledged item was included. A halt with two wrong addresses was not played.
