# Bug 107: a seat's new holder was taken for an equivocator

**How it showed.** By reading: once a key had signed two segments of one name, every node held that against its seat until it restarted. Blocks take few items of all such seats together, so an honest successor's could wait behind hostile ones.

**Cause.** The mark was by seat, and nothing cleared it.

**Fix.** It is cleared when the seat gets a new key, and once more when the last row that the old key could have signed has gone.

**Test.** `TestASeatsNextHolderDoesNotAnswerForTheLastOnesRivals`, in `internal/protocol/pool`. It shows the rule; no run has shown an item that was late for this.

**Cost.** A hostile successor, which the builders have admitted, can surprise them with rivals twice, and not once.
