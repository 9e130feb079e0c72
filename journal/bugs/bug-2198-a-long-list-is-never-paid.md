# Bug 2198: a list of a million lines is never paid (open)

**Found by** an independent test, on real processes.

**How it shows.** Of 1,200,000 lines none was paid in 11 minutes, and the record had 770 MB. Of 500,000 lines, 45,000 were paid in 9 minutes.

**Cause.** `Errand._issue` dates every unpaid line at once. The first have expired before the last is recorded, and it begins again.

**Left to try.** Issue only as many lines as can be sent in one lifetime.

**Test.** `test_a_list_that_outlasts_a_lifetime_is_paid`, in which each line stands for 6,000.
