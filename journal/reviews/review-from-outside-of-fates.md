# The outside check of fates, order and the exit queue

Someone who wrote none of the code listed what the brief and the documents promise, recorded what clients were told while real processes failed, and judged the records.

## What is newly promised

| change since 99d8466 | [promises](../../conformance/PROMISES.md) | played by |
| --- | --- | --- |
| fates and evidence at any node | 65, 66 | `fates-in-churn`, `fates-in-shards`, and every other script below |
| the stream of bodies | 70, 71 | the same |
| order, and `after=` | 72, 75 | the same, and `chained-with-after` |
| proxies and quotas | 73, 74 | `customers-of-one-proxy` |
| fees | 76, 77 | `paying-gets-in` |
| raising the rating | 80 | `rating-is-raised` |
| the exit queue, at its full length | 81, which is new | `exit-queue-in-churn`, `cut-off-through-the-exit-queue` |
| a wiped builder's catching up | 82, which is new | `wiped-builders-catch-up` |
