# Bug 107: a seat's new holder was taken for an equivocator

**Found by** the review at 2efa78f, as a suspicion that a test then confirmed.

**How it showed.** By reading: once a key had signed two segments of one name, every node held that against its seat until it restarted. Blocks take few items of all such seats together, so an honest successor's could wait behind hostile ones.

**Cause.** The mark was by seat, and nothing cleared it.

**Fix.** It is cleared when the seat gets a new key, and once more when the last row that the old key could have signed has gone.

**Test.** `TestASeatsNextHolderDoesNotAnswerForTheLastOnesRivals`, in `internal/protocol/pool`. It shows the rule; no run has shown an item that was late for this.

**Cost.** Each new key lets a hostile seat surprise the builders with rivals twice more. A member can take one by itself, at the pace of [bug 88](bug-88-requests-wait.md), until the builders remove it.

**Attacked** by someone who did not write it, by reading. The cost had left out a member's own change of key. That still clears the mark, since it is also how an owner shuts out a thief.
