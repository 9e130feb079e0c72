# Bug 1211: the call that pays said "not paid", or "paid", falsely (closed)

**Found by** [an independent test](../reviews/review-of-the-call-that-pays.md), on real processes. It was in no release.

| case | fix | test |
| --- | --- | --- |
| A call reached no relay, while another process paid under that name. It ended with `NotPaid`, or status 1. | It reads the record while it waits for a relay. | `TestACallThatReachesNoRelayLearnsThatAnotherHasPaid`, and its twin in Python |
| The disk filled after the item was sent. Python raised `OSError`, which was documented as "nothing new is issued". The item was included. | While an item has no ending, such errors are `Undecided`, as in Go. | `test_a_disk_that_fills_after_an_item_is_sent_leaves_the_payment_undecided` |
| The flags' parser puts U+FFFD for each byte that is not UTF-8. So `café` and `cafè` in Latin-1 were one name, and the second would be told as paid. | The command refuses such a name. | `TestUntilIncludedSaysWhatItLacks` |

Two mistakes of the caller now fail at once, with nothing issued. A builder that was given as the relay held the payment up for ever.
A clock that was 115 s slow made items that had expired already. With one of two relays down, the call then issued two a second, without end.

**What is left.** Go's call tries to send an item for as long as it lives, and asks for no fate meanwhile. With all its relays down, it learns of another process's payment up to a life late.
