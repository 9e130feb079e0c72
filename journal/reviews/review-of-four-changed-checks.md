# Review of four changed checks

All of this is by reading, except where a run is named.

## The rule for promise 65 in conformance (8fa8fe3c)

It is looser than before, in one way. An answer of `needs_body` to an ID with a wrong expiry, about an item that is already final, used to fail at any time. Now it fails only in calm.
The exception is wider than its reason, which is a node that is catching up. It covers every node, even one that no fault touched, during any fault or overload and the repair after it. In `verdicts/fates.py` it also covers the whole of a run in which a batch was lost.
Little is lost, since that answer has the state `unseen`, and promise 66 still fails `unseen` at any time from six ticks after the item was final. What is no longer judged is those six ticks, and whatever lateness promise 66 excuses.
The rules for `never`, for `included`, for `needs_body` with the true expiry, and for an early `needs_body` have not changed.
The doctor's forgery was moved to a calm time long after the run, so it no longer shows that this answer is caught during a fault. The failure that led to the change was not kept, so its cause is a guess. It would be stricter to excuse only the node that was restarted, paused, cut off or restored.

## test/cases/payments/equal-orders

It is as strict as the first script of bug 2142 about that bug: every order that is signed must be told as paid, and the chain must have as many items. It passed on this code. On f4aad09f it failed in both halves, with 1 item for 3 orders and 239 for 240.
It asks less in one way, which follows from the fix of bug 2333. The second and third hourly orders may be refused, and by reading they are, so that half now pays one order. It therefore no longer hands several equal orders to `submit` in one file.
All orders now share one folder of records. That hides nothing, since an order that is told as `invalid` fails the count too. The control is gone.

## TestEqualOrdersThatStateOneNonceShareNoItem

It is as strict as before, for the new rule. Three of its four old rows must now be refused, with no order printed, where they used to be moved. The check that no item is shared, and that one command gives one order twice, is unchanged for the rows that are signed. Three new rows pin one more refusal and two near misses that must be signed.
It no longer signs any order whose term is moved. That is left to a unit test of `freeTerm`, and to the parallel half of equal-orders, which meets a clash only by chance.

## The copies in test/cases/limits

All three have a stricter verdict on loss. No accepted item may expire or stay open, none may be included twice, no node may crash, and relays must accept four fifths of what the chain could carry. The count of blocks that passed an item over is the same as before.

**a-backlog-costs-honest-proposers-their-turns** is stricter. Its load is the same, since 76% of 50,000 is 38,000, and it adds a bound on failed rounds. Two of its guards are soft. What the chain could carry comes from the run's own pace, so a slow chain lowers its own bar. Failed rounds are counted by a phrase in one builder's log, so the bound passes if that phrase changes. It was not run.

**a-large-bundle-never-fits** is as strict in its verdict, at a lighter load. The rating is 210 and not 525, since no higher one is allowed, and the small items come at the same 76%. It passed in one run, with a bundle of the full 1,000. The rig would cut the bundle in silence if the network took less, and the script accepts any size; it should require 1,000. The journal says that it fails without the fix. I did not repeat that, since the rig's `launch` step does not run on f4aad09f.

**replicated-items-expire-behind-full-blocks** is stricter about expiry, but it is another experiment, and I can't confirm that it is as strict. The load is 570 items a second and not 2,850, syncs take 700 ms and not 200, and items live 110 s and not 25. The old setting is now `--short`, whose own comment says that blocks keep up with it, so it no longer reaches the trigger. `--unraised` is gone.
The old floor of 50,000 `replicated` items has become about 42,000 accepted ones, and `unconfirmed` counts as accepted. So relays that never said `replicated` would pass.
The page of bug 2121 does not say that the new setting fails with the fix taken out. That run should be made and recorded. It was not run here.
