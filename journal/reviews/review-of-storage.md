# An independent test of the fixes to storage

It covered bugs 470, 602, 605, 606, 620, 623, 624, 625, 634, 635, 641 and 642. Its author wrote none of those fixes.

## Found

| bug | shown | state |
| --- | --- | --- |
| [730](../bugs/bug-730-pieces-fill-the-disk.md): pieces fill a small disk, and `final` stops for good | on real processes | fixed |
| [731](../bugs/bug-731-an-old-release-passes-over-items.md): the last release loses a new folder's items | on real processes | fixed by data format 6 |
| [732](../bugs/bug-732-a-file-named-checkpoint.md): a relay deletes an operator's file | on real processes | fixed |
| [733](../bugs/bug-733-syncz-misses-a-flipped-bit.md): `/syncz` misses a flipped bit | on real processes | open |
| [734](../bugs/bug-734-a-file-is-tried-only-at-a-start.md): an unreadable file is tried only at a start | in virtual time | open |
| [735](../bugs/bug-735-pruned-just-before-a-kill.md): batches pruned just before a kill count as missing | in virtual time | fixed |

## What held

On real processes: the first cases of bugs 602, 634 and 635; a checkpoint that was set aside gave its item back; and a batch whose date had changed was mended.
The fixes of bugs 470, 606, 623, 625 and 641 were only read. The tests that the fixes' main commits added ran 20 times on busy cores.
`TestNoStartLosesAFileThatItCannotRead` failed twice, since it took a staged batch that a start had published for lost. It now looks for the file's very bytes under any name, and passed 80 times of 80.

## The changed tests

| test | verdict |
| --- | --- |
| the outside check's bound on pieces | Too loose. It added the two allowances, and took every batch to be the largest. It now takes the greater, and the batches' own sizes. In one run that came to 12.2 MB, and the relays had 9.2. |
| four tests of hostile dealers | They still test what is pushed out, but they set the room themselves, and passed with one 100 times too large. `TestAHostileDealerGetsNoMoreDiskThanTheRatingNeeds` now fails then. |
| those of the shelf and of format marks | As strict as before. |

## Not followed up

By the code's arithmetic, one hostile builder can make a relay store 137 MiB at full size, where it was 64. Among four relays it is 466 MiB at the default rating, where it was 112, and 6 GiB at 20,000 items a second.
In the smallest pieces that is nearly 400,000 files, and each write walks a list of up to half of them. What that costs in CPU and memory was not measured.
