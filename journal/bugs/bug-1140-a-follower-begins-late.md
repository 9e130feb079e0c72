# Bug 1140: a follower that started out of reach skipped payments in silence (closed)

**Found by** [an independent test](../checks-at-1ab9455.md), once, on real processes.

**Cause.** `follow_pool.py` begins after the last final batch of the first builder that answers. It can't know the height at which it was started.

**Fix.** It prints the height after which it begins, and `--after HEIGHT` chooses that height. It then reads the earlier payments at once, even in a halt.

**Test.** `test_a_follower_that_gets_through_late_says_where_it_begins`.
