# Bug 1092: an idle builder replayed old items to a subscriber that came from another (closed)

**Found by** an independent test of the clients, on real processes.

**How it showed.** With no chain, `follow_pool.py` printed a payment. After 260 s with no items its builder was killed, and it printed the payment again from the next builder.

**Cause.** The follower forgets an ID once no builder can replay it, but a feed dropped old events only when it published a new one.

**Fix.** A reader whose cursor is from another process is told of the gap as before, and then gets only the events of the last two minutes.

**Test.** `TestAReaderFromAnotherBuilderIsReplayedNothingOldByAnIdleOne` fails without the fix. The first case now prints the payment once.
