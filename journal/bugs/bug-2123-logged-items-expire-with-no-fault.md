# Bug 2123: `logged` items expired at relays that stayed up (narrowed, and not shown to be fixed)

**Found by** a reading of two full-size runs. At 100,000 items a second, 595 `logged` items expired with no fault, and in a healthy run on robbed machines one did. The records were not kept.

**Cause** (inferred). The machines could not deliver the load, and relays went on accepting lives of 25 to 60 s. A relay that saw the lag refused only lives under 20 ticks and two blocks, however long the lag had grown.

**Change.** That least life now grows to twice the lag, and a relay also [goes by the wait for a block](../admission-hears-from-the-chain.md). A simulated shortage of thin lines lost nothing even with no refusal by lives, so it shows no gain. Only a full-size run can show the cure.

**What is left.** Items that are accepted before a shortage shows: [bug 73](bug-73-builders-behind-under-attack.md) and [bug 2233](bug-2233-a-wait-that-has-yet-to-show.md), each with a test that is expected to fail.

**Test.** `TestALongLagRefusesLongerLivesButACutAddsNothing`.
