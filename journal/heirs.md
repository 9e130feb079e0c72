# Whoever vouched for an item gets it included

[orphans.md](orphans.md) supersedes this design: it builds the first option below.

**The problem.** A vouched segment can turn out to be one that no batch takes. Its key may have been removed by a block that was decided late ([bug 38](bugs/bug-38-removed-while-cut-off.md)). Or a twin's segment may have had its name ([bug 39](bugs/bug-39-two-processes-one-key.md)).
At dc2b026 the relays that kept copies salvaged the items, four times over, and not in an overload. With [those copies gone](replicas.md), only builders hold such a segment, and a builder can make none.

| option | verdict |
| --- | --- |
| Builders propose what they vouched for, whatever became of its name or key | Not built. It would delete salvage and heirs. But a removed key's segments would enter blocks, which the roster's promise forbids, and a former key could take its successor's names. A twin's segment that one honest builder has would wait for that builder's turn, up to 40 blocks. And a removed relay's `logged` items still need heirs. |
| An heir syncs a bequest before it answers | Not built. A lying heir says that it has, so the giver must check anyway. |
| Each builder hands its orphans to its own feeds | Not built. Up to 40 relays would carry each item. |
| **All builders offer to one heir a turn, until they see the items again** | Kept. A builder covers everything, so it sees an item come back in the heir's segment. The heir promises nothing, and a dead or lying one costs a turn of 6 s. |

A removed node sees nothing, so it keeps the old will: two heirs, and reminders. It now replaces an heir that it can't reach, and a removed builder adds one every 15 s.

## How fast an heir salvages

These are from tests in virtual time. "Near the rating" has 4 relays at 92%, and 345 void items. "Large" has 60 relays at 90%, and counts the items that one heir takes on in 30 ticks.

| an heir takes | near the rating | in an overload | large |
| --- | --- | --- | --- |
| dc2b026: the upper half of its tokens, as demand, at each of three keepers | 148 refused | nothing is salvaged | |
| the same at one heir, and half of its rate in any case, all as demand | 72 refused | all arrive | |
| the same, as no demand | none refused | all arrive | |
| only half of its rate, as no demand | none refused | all arrive | 200 |
| **that, and spare tokens as demand, up to 5% of its shard's rating** | none refused | all arrive | 700 |

The third row had been [tried and rejected](bugs/bug-167-a-salvage-looks-like-an-overload.md) before: a gate refills its spare while it sees no demand, so relays carried 250% of the rating. The fourth bounds that, but an heir's rate is its own small share, and never grows. The fifth lets it grow.

**The cost under attack.** Relays that sign rivals give each builder different orphans. A builder sends one bequest to each shard in a turn, so by calculation an heir gets up to 40 of 320 KB in 6 s at full size, and a builder folds about 0.04 core more.
A builder may now also hand on a seated key's segment, since a leaving builder must. A hostile one can so take half of any relay's rate, as a busy client can.

**What is left.** A salvage waits up to 10 ticks for its turn, and at full size a shard's heir carries about 60 items a second, by calculation. Items that expire meanwhile are in no batch. Only the first option would end that.
