# Bug 432: a starved gateway leaves requests unanswered (open)

**Found** by [one run](../results/large-50k-1.json) at 50,000 items a second [on real machines](../large-on-real-machines.md), at 2cf83c1.

**How it shows.** The busiest gateway left 57,000 items unanswered, and refused 81,000 as `upload_too_slow`. Promise 5 wants a refusal within 2 s.
Its host stole 3.4 of its 8 cores, so the audit counted those items apart.

Its clients were on other machines. It cut off 14,204 uploads to make room for others, and only about 9,600 of their clients heard the refusal.

**The cause.** A refusal costs the whole upload, unless its client asks first. Once a relay can't even read the uploads, they pile up, and it cuts off the oldest connections.
These are real processes under `experiments/gateway`, for 15 s. The relay was told that it had 8 cores, and was offered 5,700 items a second in bundles besides the single ones. Its clients had other cores, on a busy machine.
The line is `tc`'s `tbf` on the loopback, so peers and answers share it. Each row is one run, but the first is two.

| it really had | single items a second | before: answered late or never; never | with the two mends below |
| --- | --- | --- | --- |
| one core | 1,400 | 0 and 0.05%; none | 0.13 and 0.01%; none |
| one core | 2,600 | 75%; 32% | 72%; 20% |
| two cores, and 700 Mbit/s | 900, which need 950 Mbit/s | 55%; 32% | 48%; 27% |
| the same, with `-ask-first` | 900 | | 12%; 1% |

So a starved prover alone leads to refusals, as it should.

**Mended.** A refusal no longer waits for the rest of its upload. And an upload that loses its place is read to its end, where a reset could take the refusal from its client.

**What failed.** Hanging up on a refused upload that took over 250 ms cost more than reading it, since its client dialled again: 17% went unanswered at 2,000 a second on one core, where none had.
With that, more threads for Go did no better. Nor could we see a gain from counting a check's deadline from the request's arrival. None of the three was kept.

**Mended since.** A relay that is short of CPU [refuses before the upload](../an-overloaded-gateway.md), and keeps most of its rate. What is left is a line that is full, or cores that can't even refuse.

**Tests.** `TestARefusalDoesNotWaitForAnUploadThatCrawls` and `TestAnUploadThatLosesItsPlaceIsNotReset`, in `api`. `TestASubmissionThatLosesItsConnectionToOthersIsRefused` is expected to fail.

**Memory.** On real processes, 3,000 clients sent a one-core relay the same submission 3,400 times a second, each on a new connection. It did not crash, and was ready as soon as they stopped. But it reached 335 MB (one run), which is [bug 934](bug-934-strangers-pass-a-relays-memory.md).
