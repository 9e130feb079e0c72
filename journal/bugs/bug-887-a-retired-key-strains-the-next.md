# Bug 887: a retired key's backlog kept the next key from saying `replicated`

**Found by** [an independent test of retired keys](../reviews/review-of-appeals-and-retired-keys.md), on real processes.

**How it showed.** A relay is retired with `--next` in a cut, and logs 400 items. Two builders of four are paused, and the cut heals. The next key's relay then answered `unconfirmed` to 6 of 8 items, and to 6 of 10 in a second run.
With `replace`, all 29 were `replicated`. Nothing was lost.

**Cause.** The old key's orphans drew on the seat's allowance. Builders wait for a quorum before they vouch for an origin that is in debt. Whoever had the old key could also leave the next no room for orphans.

**Fix.** A seat's void segments have an allowance of their own. All 14 items of the same case were then `replicated`.

**Test.** `TestARetiredKeyDrawsNothingOfTheNextKeysAllowance`.

**Cost.** A seat with a retired key can reserve twice the room. The bound on all seats together is the same. A list shows no keys, so for a tick of the next key's, an heir still answers by that key's room.
