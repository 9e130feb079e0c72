# An independent test of the fixes for lateness, and of the checks since 2a9c06a

## The fixes

It found [bug 900](../bugs/bug-900-short-lives-hold-up-a-backlog.md), which the fix for bug 15 had caused, and the older [bug 901](../bugs/bug-901-a-delay-hides-an-overload.md).

On real processes, exports and backfill kept every promise under pauses, a thin line, a wipe and a cut, with one shard and with two. At a tick of 3 s, three kills and a full disk lost nothing.
The change to credit was only simulated, and admitted no more than before. The changes to clocks and prices were only read.

Not traced: at that tick the audit called about 30 requests unanswered for over 2 s, as it did at 2a9c06a. Its examples were all still waiting when their relay was killed.

## The checks

| change | verdict |
| --- | --- |
| Marks' caps and harms, `forks`, `search`, `--safety`, and the audit of order and demand | Stricter, by reading. |
| `onlyAHostileCopy` | Looser, but only for a `logged` item whose disk is lost before its deadline, which is promised nothing. It doesn't check that the hostile relay got its copy before a builder had the item. |
| Asking for retired stories | One that stayed refused left no record, and 1,024 askers provoke refusals. It now reaches the audit, so the soak on real processes may show bug 843. |
| The mark of `soak-shards` | New. It excuses 200,000 of the violation that was bug 476's, where 80,321 were seen. |
| Bug 842, bug 820 in `a-slow-survivor`, and bug 55 in `most-builders-forget` | Looser in rows 14 and 23. In four scripts on busy cores, 2a9c06a had the same kinds of miss. The last two marks name no trigger, so they cover misses outside the halt too. |
| The caps of `a-slow-survivor` | They are 60 and 70. It had 51 and 67, where 2a9c06a had 19 and 43. It may fail by chance. |
| Bug 55's expiries | No looser: nothing judged them before. |
| Bugs 19 and 94 | Stricter, since they had no caps. But ten `undecided` of included items in `wiped-witness-first` are newly excused. Neither build had one in one run. |
| Bug 41 | Ten `not_ready` are newly excused. That was not played. |
