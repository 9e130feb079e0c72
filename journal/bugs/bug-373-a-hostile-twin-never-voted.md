# Bug 373: a hostile twin never came to vote

**Found by** `tidewater forks --hostile --seed 3`, in the long tier at 4cefad0, while the gate ran beside it at a load of about 200.

The lab ended the seed because its own attacker, builder 1b, did not get to vote in time. So that seed judged nothing. It ended the same way at 2cd02d6, again on busy cores, and had passed at 6ef1988.

**Cause.** Busy cores were the wrong guess: the seed fails alone too. A twin was the stock binary, and reaches only its side of the network, here one other builder of four.
On a new disk it votes once it has seen a batch that was sealed after its start. Since the fix of [bug 280](bug-280-a-slow-clock-ends-a-wiped-relays-doubt.md), it dates that start only by a quorum's time, which it can never get.
So the node was right, and the attacker had become too careful. The same seed gets its attacker in at f369974, before that fix.

**Fix.** A twin is now a lab node that dates its start by its own clock, as the stock binary used to. The seed's cast, episodes, deadlines and judges are the same. The error now quotes the attacker's status, which named the cause at once.

Moving builders to the twin's side would not do: with four builders the two sides can't both have a quorum.
