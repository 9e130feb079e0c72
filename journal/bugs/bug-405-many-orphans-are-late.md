# Bug 405: many orphans are late (fixed)

**Found** while [orphans](../orphans.md) replaced heirs. It was part of [bug 305](bug-305-orphans-travel-slowly.md).

**Fixed** by [an allowance for each origin](../allowances.md). What is left is [bug 520](bug-520-large-orphans-are-late.md).

**How it showed.** An orphan that every builder has is in the next block. One that only a few builders have must first reach the others, and promise 3 gives that six ticks. These take longer:

| case | bound | source |
| --- | --- | --- |
| A twin's or a removed relay's segments that few builders have | Each builder that has them sends 2 MiB a tick, and at most 1 MiB to one heir in 4 ticks. With 40 builders that is about 300 items a second from each holder. Holders begin at different places, so their rates add up. | calculated |
| A twin's segment that comes just after hostile relays have begun to make rivals | It waits for what its holders vouched for before they fell behind: about 5 ticks of those relays' credit, once in 120 s. At a tenth of the rating that is 2.6 MB, or 4 ticks from 14 holders and 50 from one. Relays that all spend saved bundles at once make it far more. A small segment passes them. | calculated |
| More than 2,048 such items | A proposer takes the rest only once a quorum has answered that it holds them. That takes up to 5 ticks more. | calculated |
| `logged` items of very many relays that are removed at once | A former key is a stranger at a builder's door, which has 8 spare turns a second. | read |
| `logged` items of a removed relay that can dial no builder | They wait until it can. | read |

An item that reaches the builders too late expires, like any late item. Nobody is told anything false.
But the item may be `replicated`, with no disk lost and honest blocks all along. `TestABurstOfRivalsOutlastsNothingThatWasVouchedFor` showed that for items that live 6 s.
By calculation, one holder of 40 sends each heir 24,000 large items in 120 s. So 400 hostile relays that each spend 60 items at once can outlast any larger segment, unless its holder's own turn includes it.

**Why the pace is there.** Hostile relays can give each builder another version of every segment. With no bound, 40 builders would each send 39 others all of those.
