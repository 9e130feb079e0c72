# Bug 70: a voucher for one relay was good for another

**Found by** the review at 2efa78f.

**How it showed.** A relay that entered an honest relay's dial key as its own got the same tags from every builder, and so could hide from its victim that it was being censored.

**Cause.** The tag hashed the shared secret and the row, but not whose they were.

**Fix.** It hashes both seats too.

**Test.** `TestARelayThatEntersAnothersDialKeyGetsNoVouchersForIt`, in `internal/protocol/vouch`.

**Cost.** A change of protocol: relays and builders must be upgraded together.

**Attacked** by someone who did not write it. By reading only. A member that enters another's dial key, as a relay or as a builder, is given no tag that names its victim's seat.
