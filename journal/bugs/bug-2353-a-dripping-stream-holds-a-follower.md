# Bug 2353: an upstream that sent bytes and no event held a follower (closed)

**Found by** an independent test, on real processes.

**How it showed.** The first upstream's stream carried 20 KB/s of frames of an unknown kind, or one huge frame. The follower was not ready, and never moved to its sound second upstream.

**Cause.** The fix for thin lines counted bytes as life, while readiness counts events.

**Fix.** A follower with several upstreams leaves one that gives no event for six ticks and a second. That upstream then gets twice as long, until that passes an item's longest life, since the follower's own line may be the slow one.

**Cost.** On a thin line, a follower with several upstreams begins a large frame several times before it waits long enough. An upstream's allowance shrinks only at a restart, so one that the follower has often come back to can hold it for a few minutes.

**Test.** `TestASourceThatSendsBytesAndNoEventIsLeftAndGetsLongerNextTime`.
