# Bug 2202: a devnet with a follower does not resume after a reboot (open)

**Found by** an independent test, on real processes.

**How it shows.** It exits after a minute, with `follower 0 was not ready`. With no follower, or no reboot, it resumes.

**Cause.** After such an outage an idle chain waits for a live item ([bug 13](bug-13-all-clocks-ahead.md)), and builders refuse streams meanwhile. The devnet waits for its follower before it sends any item.

**Left to try.** Have the devnet send an item once the members are ready.

**Test.** `test/cases/open/a-devnet-after-a-reboot`, on real processes.
