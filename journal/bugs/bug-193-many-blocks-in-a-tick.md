# Bug 193: with many blocks in a tick, hardly any was witnessed

**Found by** a tester of the witnesses.

**How it showed.** With a tick of 3 s, blocks 50 ms apart and no fault, 137 batches were witnessed while 1,056 were decided. With a tick of 1 s the witnessed height lagged by up to 900 blocks.

**Cause.** A node gave each peer only its tip for nothing. The other notices came from an allowance of 32 KiB a tick, so relays fell ever further behind.

**Fix.** If blocks come faster than ticks, a peer may take the notices of the last 16 ticks for nothing, in rising order and so each once. With a longer interval nothing changes.

**Test.** `TestARelayKeepsUpWithManyBlocksInATick` fails without it. In the first case, on real processes, 928 batches were now witnessed when 1,059 were decided, about two ticks behind: one run.

**Cost.** In such a network a peer can have those notices at once, beyond its allowance. The fix has not been attacked by anybody else.

**Attacked** by a tester who did not write it. On real processes, with a tick of 3 s and blocks 50 ms apart, the witnessed height stayed within three ticks of 1,700 decided blocks: one run. With the default tick, two relays of three that had missed 1,500 such blocks made batches final 12 s after their return. No hostile peer was tried.
