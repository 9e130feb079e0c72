# Bug 2331: a mended name was paid again (closed)

**Found by** an independent test of the fixes to payments, on real processes.

**How it showed.** f4aad09f paid a name with three trailing spaces. The next such name was refused, the list was mended as the changelog said, and the first was paid again.

**Cause.** The fix of bug 2143 looked for eight slips, and refused many more.

**Fix.** One function gives the name that a reader sees. A name is refused if that differs from it. Before a new name is issued, the folder's odd names are compared with it by the same function. The list of slips is gone.

**Cost.** A new name lists its folder. A process lists a folder of over 1,000 entries only once, since only earlier releases make odd names, but each run of the command is a new process. Bytes that are not UTF-8 have no one mending, so the changelog says to leave such a paid name alone.

**Tests.** Six more rows of `client/testdata/records.json`, and `TestAMendedNameIsFoundInALargeFolder`.
