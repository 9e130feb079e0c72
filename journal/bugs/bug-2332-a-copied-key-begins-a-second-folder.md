# Bug 2332: a copy of a new key began a second folder (closed)

**Found by** an independent test of the fixes to payments, on real processes.

**How it showed.** Two overlay mounts of one folder, as two containers of one image have, each began a folder and paid the same invoice. So did a copy by hard links.

**Cause.** A copy was told only by the inode of the key's file, which those copies keep.

**Fix.** The note must also have one link, and no change of status since it was written. It is opened for writing first, which makes an overlay copy it up, and so changes its status. Comparing devices was rejected: a later container can get an earlier one's number.

**Cost.** After `chown`, `chmod` or a renaming of the note, the first folder must be begun by hand. A snapshot of a whole disk is still believed, as a restored folder of records is: nothing on that disk differs.

**Tests.** Two rows of `client/testdata/records.json`. The overlay was tried by hand, with real mounts and no container engine.
