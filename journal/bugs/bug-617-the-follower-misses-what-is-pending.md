# Bug 617: `follow_pool.py` missed the items that were pending at its start (closed)

**Found** by an independent test of the clients, on real processes. With blocks 6 s apart it missed 6 of 6.

**Cause.** It listed the pool after its first event, since neither client told that a stream was open. That event was often a `decided`, which had just emptied the pool.

**Fix.** Both clients pass heartbeats on if they are asked to, and the first opens the stream. The recipe lists the pool then. After each final batch it also reads the account's newly included items, so it prints those of a gap too, and those that fell between two builders.

**Tests.** examples/python/test_follower.py failed without the fix. The first case now misses 0 of 6.

**Cost.** One search by account for each batch. Heartbeats are off by default, since a program may take every event for one of the kinds that it knows.
