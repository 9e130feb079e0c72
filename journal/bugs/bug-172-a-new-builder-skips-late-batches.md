# Bug 172: a new or wiped builder skipped batches that were witnessed late

**Found by** a tester of the operator's tools, who attacked the fix of [bug 140](bug-140-pruned-before-it-was-served.md).

**How it showed.** Half of the relays were away for 15 minutes, with `--keep-batches 20`. When they were back, a second builder joined and the first left, by the guide. 83 batches were at no builder 50 s after they were first served, and nothing had counted them as missing.

**Cause.** Only pruning knew for how long batches had been served. Fetching went by their dates.

**Fix.** A builder that has no such record asks the others for the lowest batch that they have not served for long, and fetches down to the lowest that an honest one names. It counts those as missing meanwhile.

**Test.** `TestANewBuilderFetchesWhatTheOthersHaveOnlyLatelyServed`, in `internal/world/engine/validator`, fails without it.
In the first case, on real processes, the new builder now has every batch that was witnessed late, and all 40 stories ended.

**Cost.** One more service between builders. A wiped builder takes over all that the others hold back, whatever it is set to keep, for up to 13 minutes.

**Attacked** by a tester who did not write it. On real processes four builders were wiped in turn after batches were witnessed 14 minutes late; each fetched all of them, none said 404 of a watched item, and all 25 watched stories ended. One said plain `ready` just before it reported 47 batches missing, and another just before a 503. By reading, nothing counts as missing while it asks the others what they keep, so `roster submit` could let a holder leave in that moment.
