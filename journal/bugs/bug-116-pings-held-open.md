# Bug 116: members filled a relay with calls that they held open

**Found by** someone who wrote none of the code, and tried to crash or fill a node.

**How it showed.** 400 relays, a tenth of the full network, each made four `call-back` calls to one idle relay, and did not hang up. It peaked at 295 MB. Someone who wrote none of the code found it.

**Cause.** Each member's dials have a quota, and each such call ended within 8 s. But nothing bounded them in all, and each has a connection's buffers.

**Fix.** A node answers 64 `ping` and `call-back` calls at once, shared by member. One that loses its place is hung up on, and is not told that nobody was at its address. The same attack then peaked at 109 MB.

**Test.** `TestMembersHoldFewPingsOpenInAll`, in `internal/world/p2p`, fails without it.

**Cost.** During such an attack a relay that can't call itself may have to ask again, 2 s later.
