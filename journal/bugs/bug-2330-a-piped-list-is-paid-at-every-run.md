# Bug 2330: a piped list was paid at every run (closed)

**Found by** an independent test of the fixes to payments, on real processes.

**How it showed.** `send_bulk.py RELAY <(cat pay.csv)`, run twice, paid twice. So did a link that was pointed at a second export of one list. f4aad09f did neither.

**Cause.** The fix of bug 2140 named the record by where the path led. A pipe's name is new at each run, and a link's own name was forgotten.

**Fix.** Anything but a regular file is refused. A link's name becomes a symbolic link among the records, to the record of its first file, so both names find it.

**Cost.** As in f4aad09f, a link that is pointed at other payments is refused. Name the new file itself.

**Tests.** `test_a_piped_list_is_refused` and `test_a_link_that_is_pointed_at_another_export_pays_nothing_again`.
