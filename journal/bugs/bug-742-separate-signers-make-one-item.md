# Bug 742: separate signers make one item of equal payments (closed)

**Found** by a trial of the fix of [bug 610](bug-610-equal-payments-are-paid-once.md), on real processes. Of 90 runs of `submit`, six at a time, with one key, one payment and no nonce, all succeeded and 89 were paid.

**Cause.** Only the expiry tells such payments apart, and two processes read the clock in the same millisecond. Both print the same ID.

**Fix.** A nonce that is left out is drawn, in the commands and in Python. Go can't tell 0 from none, so `Prove` signs what it is given, and `NewNonce` draws one for it. `Wallet.Pay` draws one unless it is told that the 0 is meant. The locks that are described below are kept for stated nonces: see [bug 1210](bug-1210-two-names-one-item.md).
`TestSignersThatShareNothingMakeDifferentItemsOfEqualPayments` and `test_processes_make_different_items_of_equal_payments_in_one_millisecond` fail without the fix.
Two callers that state the same nonce for an equal payment in one millisecond, and share no key file, still make one item. They have asked for the same bytes, and the API's page says so.

| how to draw | |
| --- | --- |
| 64 random bits for each item | A batch sorts a sender's items by nonce, so it would shuffle a bundle that is in order today. |
| the clock's milliseconds, and 22 random bits | It keeps the order across processes too. But two signers of one millisecond collide once in four million. |
| none if the expiry is stated | A program that makes its item again from the same fields would go on working. But signers that round their expiries keep the bug, and an application that refuses used nonces would refuse them. The changelog warns such programs instead. |
| **62 random bits for each process, and then a counter** | Chosen. Python draws again in a forked child. Nonces stay under 2^63, for databases. |

## Before the fix

**What was fixed first.** `submit` and `prove` of a single item read the clock in turn, under a lock on the sender's key file. `TestCommandsThatShareAKeyFileMakeDifferentItemsOfEqualPayments` failed without that. It costs each command a millisecond.

So now do `--bundle` and `--stdin`, for each line, and Python's `CommandProver`, for each bundle. And all of a Go program's wallets share one record of expiries, as Python's provers did.
`TestCommandsThatReadLinesTakeTurnsOnlyForEqualPayments`, `test_the_key_file_is_locked_until_the_milliseconds_of_equal_payments_have_passed` and `TestTheWalletsOfOneProgramMakeDifferentItemsOfEqualPayments` cover that.
Only equal payments take turns: see bugs [938](bug-938-bundles-expire-in-their-turns.md) and [939](bug-939-a-programs-own-lock-stops-its-signer.md). A process that is suspended in its turn makes the others fail after 10 s, with nothing signed.

**What that left.** Processes that share no key file, or no locks: separate Go programs, Python's `ServiceProver`, lines with another sender's `seed`, other machines, systems other than Linux, and signers whose whole key file is under `lockf`. Also processes whose lifetimes differ by just the time between their turns.

**Why.** Signers that share nothing, with the same input and the same time, can differ only by chance. A random part of the expiry has too few values, and would make payments collide that are now apart. The nonce has enough, but its default is documented as 0, applications read it, and the clients' types can't tell a nonce of 0 from none. A relay can't help, since a second signer looks like a retry.

**Tried: a random nonce** where a payment has a nonce of 0 and no expiry. The bug's test then passed, and no other failed, since none reads the first nonce of a counter.
It was taken back. In Go it also replaces a nonce that the caller has set to 0, so a sender who counts from 0 would have its first item put last in its batch, and declined by any application that checks the counter.
That is a certain wrong result in place of a rare one. The commands and Python could tell a missing nonce from 0, but their documents promise 0 to the same senders.
Every other byte of an item is the caller's or the expiry's, so no fix is possible while items keep their format.

**Test.** `TestWalletsThatShareNothingMakeDifferentItemsOfEqualPayments` was expected to fail. It gave Go's `Prove` a nonce of 0, which counts as stated, so the tests above replace it.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The argument holds for signers that share nothing, not even a relay. It does not cover the rest of what is left.
A second signer looks like a retry to the relay, but its wallet knows that it has not retried. If a relay said that it had the item already, a wallet could report that on a first try.
And processes with one key file could reserve ranges of expiries under a short lock. The lock is built. The relay's word is not: a caller may submit the same bytes twice, so a wallet can't take a repeat for another signer, and signers may use different relays.
