# Bug 615: one relay's rejection stopped failover, and a rerun called paid items not accepted (closed)

**Found** by an independent test of the clients, on real processes. With a quota at the first of two relays, `send_in_order` raised `NotAccepted` for 200 final items.

**Cause.** Both wallets took any 400, 413 or 422 for every relay's word. A quota, an application, a prover and a network are each one relay's. Go's `SendInOrder` never asked what an earlier call had done, and could return an error that was both `ErrExpired` and `ErrUndecided`.

**Fix.** A rejection only takes that relay out of the call, unless it is the chain's word: `expired` or `order_broken`. `send_in_order` raises `NotAccepted` only if every relay finds the bundle invalid, by no quota, and the network knows none of its items. `SendInOrder` asks for the fates of a bundle with no receipt, and of those after it. Both now compare the heights at the end, and say if the order was not kept.

**Tests.** `TestOneRelaysRejectionLeadsToTheNext`, `TestSendInOrderTellsWhatAnEarlierCallDid`, `TestSendInOrderIsNotExpiredWhileAFateIsUnknown`, `test_a_rerun_calls_no_paid_item_not_accepted` and `test_an_order_that_was_not_kept_is_told` failed without the fix. The first case now says that 200 are included.

**Cost.** A bad item is uploaded once to each relay. Its error waits while another relay refuses or is silent, for the item's life at most. After `wrong_network` or `oversized` it also waits for a relay that is down.
