# Bug 305: orphans travel slowly (open)

**Found** while [orphans](../orphans.md) replaced heirs.

**How it shows.** An orphan that every builder has is in the next block. One that only a few builders have must first reach the others, and promise 3 gives that six ticks. These take longer:

| case | bound | source |
| --- | --- | --- |
| A twin's or a removed relay's segments that few builders have | Each builder that has them sends 2 MiB a tick, and at most 1 MiB to one heir in 4 ticks. With 40 builders that is about 300 items a second from each holder. Holders begin at different places, so their rates add up. | calculated |
| More than 2,048 such items | A proposer takes the rest only once a quorum has answered that it holds them. That takes up to 5 ticks more. | calculated |
| `logged` items of very many relays that are removed at once | A former key is a stranger at a builder's door, which has 8 spare turns a second. | read |
| `logged` items of a removed relay that can dial no builder | They wait until it can. Relays no longer take bequests. | read |

An item that reaches the builders too late expires, like any late item. Nobody is told anything false.

**Hostile relays can keep it late until it expires** (calculated by two reviewers; no test shows it). It takes a twin that dies before it salvages, with a segment that under a quorum of the builders hold.
A hostile tenth share a proposal's 2,048 places with it, so their rivals of five items keep out any larger segment. Their rivals also fill the bequests, and each builder begins its bequests at a fixed place in its list, so the list's head may never be sent.
The item may have been told as `replicated`. Its `expired` is true, and the fault model's row on time allows it, but a builder that vouched has then failed to get it included.
Beginning every other bequest at the head, and keeping room in each proposal for the rival that has waited longest, would each help. Neither is a whole cure, and neither is built.

**Test.** `TestBusyTwinsSegmentsReachEveryBuilderByTheNextBlock` is expected to fail. Three twins have 10,000 items each, and each twin's are at one builder. After three blocks 12,000 are left, in virtual time, and all are included within eight more.

**Why the pace is there.** Hostile relays can give each builder another version of every segment. With no bound, 40 builders would each send 39 others all of those.

**Left to try.** A pace that rises while few origins have orphans, since one relay's twins need far less than a hostile tenth can make. A quota at the door for former keys.
