# Bug 9: liars set a restarted relay's clock

**Found by** the review at 2efa78f.

**How it showed.** Two hostile builders of seven told a starting relay a false time. It deleted what it had accepted, or named segments that
were settled already, or panicked on a tick that can't be encoded. After one item that suited a time a year ahead, it was never ready again.

**Cause.** A relay learnt a time from any two builders, and then did things by it that could not be undone.

**Fix.** Both halves.

- Of four builders or more, a relay learns a time only when a third of them tell that same time. A Beat whose time has no tick is no opinion.
- No clock takes an item off the disk (`relay/custody.go`, and [bug 10](bug-10-two-relays-one-wrong-clock.md)).
- Names are remembered as spans, in the checkpoint too (`relay/names.go`). One that lies ahead is passed over when it comes, and not waited for.

**Tests.** `TestUnderAThirdOfTheBuildersCannotSetARestartedRelaysClock`, `TestANameThatAFastClockSignedIsPassedOver`; `two-builders-set-a-clock` and
`two-builders-set-the-first-clock` in scenarios/regressions.

**Cost.** A relay whose clock really is wrong must dial a third of the builders before it is ready, and waits if it can't reach so many. A relay is not ready
while the time passes through names that a fast clock used. A checkpoint is longer by at most 16 spans.

**Left, and no bug.** Names that were signed before a life's first checkpoint are known only to peers. So a relay whose fast clock was confirmed, and that crashes in those seconds, may sign one again when that tick comes.
That makes two rival segments, as a wiped relay can. No promise forbids a relay that: only builders must never sign twice. `TestANameThatNoCheckpointHadCostsNoItemWhenItIsSignedAgain` shows that every item is included once, and that nobody is banned or reports a twin.

**Attacked.** Someone who did not write it read the rules for learning a time and for names, and ran its scenarios and tests again, also under the race detector. It held. The same reading found [bug 87](bug-87-all-peers-confirm-a-wrong-clock.md).
