# Failures that nobody has traced

Every failure that has been traced is among [the known issues](../docs/known-issues.md). This entry says where the others are written down.

[The outside check](reviews/review-from-outside-of-order.md#what-was-played-before-the-last-change), [the soak](checks-at-8a60a6c.md#the-soak) and [some](checks-at-37165cf.md#seen-and-not-traced) [other](checks-at-2a9c06a.md#seen-and-not-traced) [runs](checks-at-d87160f.md#seen-and-not-traced) also have failures that nobody has traced to a bug. So do [some scripts](checks-at-4ff7dae.md), [some independent tests](checks-at-1ab9455.md#seen-and-not-traced), and [later checks](checks-at-3ba6743.md#not-traced).

[The check with power cuts](checks-at-77616a8.md) has six late answers at a gateway, and six stories that were open long after an outage. [Its repeat](checks-at-8bbc3ab.md) has twelve more such answers, and a forgery that its judge missed twice.

[The last checks](the-last-checks.md) have 13 seeds, five tests under the race detector, and a spoiled soak.

## Random scenarios and the soak

`tidewater search` draws scenarios at random, and apart from bug 240, 61 of 10,200 on new seeds failed (`search-8.txt`), mostly by lateness or by accepting too much in an overload.
[`soak.toml`](../scenarios/soak.toml) is half an hour of faults on real processes, which shows leaks. **[Its last run with the `rated` prover failed](checks-at-8a60a6c.md#the-soak),** on a machine that was starved for its last six minutes. [A later run](soak.md#the-whole-soak-again) with the `free` prover failed only by late answers and stories, and did not look for leaks. [The journal](past-runs.md) has the commands of both.
