# Bug 142: a relay forgot a story that had never become final

**Found by** a tester of the operator's tools.

**How it showed.** Two relays of four were away for 15 minutes, so nothing was witnessed. 11 minutes after their expiries, 40 of 40 stories went from `included`, not final, to 404, which a client takes as `lost`.

**Cause.** Stories were forgotten by the clock alone, in memory and on the disk.

**Fix.** The 11 minutes count from when the relay had a witnessed batch that closes the expiry. They begin again while verdicts still end stories with earlier expiries. See `relay/retention.go`.

**Test.** `TestAStoryIsKeptUntilClientsHaveHadTimeToHearItsEnding` fails without it.

**Cost.** Stories pile up while nothing is witnessed. With 262,144 that are past the old limit, the relay is not ready, and takes no more items until they end.
A story that no builder can decide in those 11 minutes is forgotten as before, and a relay that has lost its disk still searches back only 11 minutes by the clock.
