# Review of the fixes of bugs 984, 1090 and 1091

By a tester who wrote none of them, on real processes: four relays and four builders, on a very busy machine. Controls ran 73a4f2b.

**Verdict: keep all three.** No run within the fault model gave a wrong final answer or a false alarm. The fix of bug 984 makes one case beyond it worse.

## What held

| case | result |
| --- | --- |
| An even fork, with an amendment on the shorter chain (bug 1091) | All eight nodes had the alarm within 15 s, in eight runs of eight. None did in three controls. |
| One builder back on a shorter final chain (bug 1090), or on a longer one beside two wiped relays | Only that builder had the alarm. In the second case, only the current chain's answers were final. One run each. |
| Two builders back on another final chain, with nodes that have no alarm left running in the cure | The cure worked, in two runs. |
| A branch with an amendment, never witnessed, whose builder and relay return after the other builders were wiped or restored from copies | No alarm and no wrong answer, in three runs. It had been replaced in two. |
| Eight restarts of most builders while most relays were killed or paused, with wiped, copied and rewound disks, and requests to amend | No alarm and no wrong answer. Four `logged` items were lost; the three that were looked at were a relay's whose disk was then wiped or restored. |

Cuts were played as pauses and kills, and the only amendment was `roster raise`.

## What did not

**Wiped relays now take an abandoned chain.** Three builders return on the disks of an abandoned final chain, one keeps the current chain, and every relay is wiped.
In four runs no relay had the alarm, and one or all took the abandoned chain as witnessed. In two, a relay gave a final `included` from it. Only the fourth builder had the alarm.
In three controls no answer was final, and two to four relays said `neither is witnessed`. This is the cost that [bug 984](../bugs/bug-984-one-side-of-a-fork-has-no-alarm.md) records, but the batch may be another chain's.

**Items wait after the cure, as they did before.** If an even fork begins under load, what the losing chain's relays accepted can stay `covered` for over 50 s after the cure, and later items pass it.
Items waited in four runs of five, and in both controls. In the three runs that went on long enough, they were included, out of order. The cause was not traced.

**The step `forks` can fail by chance.** It failed once with syncs of half a second, and then passed. One hostile seed was a batch short after 45 s, with the chain still growing.
And `--relays --count 3` excuses bug 94 in only two seeds. It showed in all three in two runs of five, and in two controls of three.

## Only read

The fixes of bugs 1057, 1092 and 1093 showed no fault, and loosen no test. Keep them.
