# Checks from outside at 8bbc3ab

Somebody else who wrote none of the system repeated [the checks at 77616a8](checks-at-77616a8.md) after the last fix, with the same rig, plans, limits and seeds. That entry lists the promises and the plays. Each ran once, on real processes.
**No confirmed item was lost, and no answer was wrong.** But the check was not clean: on the cluster 34 answers were late, and in two plays the judge missed one of its own forgeries.

## On one machine

Three plays ran at a time on six cores, which other work shared.

| play | items acknowledged | promises or deadlines missed | forgeries caught |
| --- | --- | --- | --- |
| one mesh | 53,596 | none | 18 of 18 |
| shards | 53,308 | none | 18 of 18 |
| followers | 42,991 | none | 18 of 18 |
| gateway | 22,717 | none | 14 of 14 |
| crowd | 8,297 | none | 14 of 14 |
| outages | 33,954 | none, in 165 payments. All 4,981 stories ended | 18 of 18 |
| stripes | 230,327 | none | **13 of 14** |
| backlog | 244,687 | none | **13 of 14** |

`exports-in-stripes` held, with 27 proofs of striped exports, and `stale-relay-first` ended as marked. The readers were not played.

**The stripes and the backlog failed, since the judge missed a forgery:** a list that lacks an item. So these two plays do not vouch for row 35, though its check ran 22,653 and 27,171 times in them. Neither was played again.
The forgery drops the oldest item of the run's first whole list of two or more. By reading, it goes unseen only if another forgery has erased that item from the chain, or if the item lies outside the heights in `searched`. The first is the rig's fault, and in the second a list has more than it claims. Neither is a list that lacks an item.
The records were not kept, so **it is not traced.** Four short runs that looked for the cause caught the forgery, and none of their 1,766 lists had an item outside `searched`. The other eight records of this check caught it too.

## Power cuts and wrong clocks

The question is [the same](checks-at-77616a8.md#power-cuts-and-wrong-clocks), and so are the 15 machines and their faults: 12 power cuts, wrong clocks, partitions, and empty and old disks. It took 29 cores for 10 minutes. No node ended by itself.

| network | items acknowledged | answers | payments | lost or wrong | late | forgeries caught |
| --- | --- | --- | --- | --- | --- | --- |
| mesh | 202,076 | 47,520 | 277 | 0 | 14 fates; 6 submissions of 94,820 | 18 of 18 |
| shards | 200,969 | 46,083 | 277 | 0 | 8 fates; 6 submissions of 95,055 | 18 of 18 |

**The fates** were all asked of a builder or a follower that had come back on an empty or old disk. One was a 503, 11 s after the start. The others were `unknown`, as in [bug 2030](bugs/bug-2030-unknown-while-old-batches-are-fetched.md), for up to 23 s after it.

**The submissions miss row 20, and are not traced.** All were at the gateway, which takes most requests, and all asked for `replicated`. Eleven were answered after 2.3 to 4.7 s, and included. One had no answer in its 5 s, and was not included.
Eleven were sent 12 to 21 s after the last power cut's restart, while the chain ran and some 200 other requests a second were answered in time. The two networks share nothing but machines, and had them in the same 8 s. That points to the gateway's machine or its line, but nothing measured either.
The twelfth was sent 18 s after the old disks came back.
