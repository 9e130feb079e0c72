# Bug 79: large rivals kept builders from opening honest feeds' rows

**Found by** the review at 2efa78f.

**How it showed.** A hostile tenth gave builders other versions of their segments than relays had. Honest items took 10 ticks.

**Cause.** To open a row a builder needs the feed's stub of each rival. With no room for stubs, the feed sent small segments whole and left large ones out.

**Fix.** It sends those whole too.

**Test.** `TestAnAnswerWithNoRoomForStubsLeavesNothingOut`. Under the attack, which is not in the lab, the worst pair now takes 2.74 ticks.

**Cost.** Bytes under that attack, within the limit on an answer.
