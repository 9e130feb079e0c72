# Review of the tests and checks that the fixes to payments changed

An independent review read the changes since f4aad09f. The suites were not run. No test was found to be weakened in order to hide a failure. Four places check less than before, and they come first.

## Less strict than before

1. **conformance/checks/fates.py and conformance/verdicts/fates.py are stricter about `never`, and looser about a wrong expiry.** They now fail any `never` or `missed` of an ID, `needs_body` of a body, and an early `needs_body`. But "A wrong expiry hides no item" has left promise 65 in conformance/PROMISES.md. Before, denying an item that was already final failed promise 65 at once. The same denial is now `unseen` with `needs_body`, which only promise 66 catches, after six ticks and with that promise's allowances. That answer is no longer final, so this is defensible, but the changelog does not withdraw the sentence.
2. **conformance/followers.py judges about half as many `never` answers to questions about fates.** Half of its questions are IDs, whose denials now come as `unseen`. Those are allowed to be stale, and are judged only at the honest nodes. The file does not check that a follower never says `never` of an ID. The askers in conformance/rig/fates.py and rig/askers.py also give only half of their questions a body, and a wrong expiry is now in a quarter of the questions, not a third.
3. **test/cases/payments/a-silent-signer is stricter in its verdict, and has lost its control.** It allows 10 s in place of 30, requires status 3, and fails on an ignored SIGTERM, which the first script of bug 2199 only printed. It has no run with a signer that answers, and no `--control`.
4. **test/cases/payments/the-last-nonce is not the test that first showed bug 2151.** It keeps the 80 accounts, the two levels of ack, the builder and the follower, and it fails on any wrong answer, even across two batches. But it follows the new advice, which is written into the script, so it tests no change of the product and should pass on f4aad09f too. It would not notice if the document's advice went back. The original's question is asked only with `--old-advice`, which CI does not give. Its 240 s rule is never reached, since both items are signed together. It has no `--control`.

## Changed with a documented change of behaviour, and as strict

- In client/order_test.go, a payer's mistake must now be undecided and a wrong order must not be. Both directions are checked.
- In client/truth_test.go and Python's test_wallet.py, every question must have its body, and an older node's `never` of an ID must become `unseen`. The comparisons are still exact.
- In Python's test_orders.py, two errors are now `Undecided`, with the same words required.
- In cmd/tidewater/config_test.go, the test that an empty variable counts as unset has become one that every empty flag and variable is refused. It covers more.
- cmd/tidewater/order_test.go has more cases, and compares the suggested time exactly.
- cmd/tidewater/payments_test.go also requires the line `bytes`. Its pattern no longer needs `unknown` to begin a line, which is trivial.
- cmd/tidewater/settings_test.go has lost two cases of `launch_dir`, a setting that now has no effect.
- internal/world/api/fates_test.go and internal/node/fates_test.go ask for `never` by body, and a new test covers the ID. The long test of order no longer asks by ID.
- client/verify/finality_test.go, the tests of attestation, hostile builders, fates, rating and seats in internal/node, and test/wallet_test.go now use `SignedOnly` or `--signed-only`. That is the old default, so they check what they did. client/verify/attestation_test.go and test/verify_test.go are stricter, since they also require the new default to fail.
- test/browser_test.go and test/browser_resend_test.go now press "I trust it" after an expiry, and then require the same results. The second presses it only if it appears, so it does not itself check that the page waits for it. test/browser_repeat_test.go only splits one wait in two.
- In examples/python/test_recipes.py, the run through a follower rewrites the page's commands to add `--trust`. Its assertions are the same, but it no longer shows that those commands work as they stand. The page and the changelog give that step.
- In examples/python/test_books.py and test_recipes.py, the tests of older books first make `begun.txt` by hand, which is the changelog's step. Their assertions are the same.
- conformance/spec/messages.py allows one more flag in a pledge, which the protocol's page defines as "forked".

## Only their setup has changed, and they are as strict

client/pay_test.go, payload_test.go, wallet_test.go and example_test.go, Python's conftest.py, test/orders_test.go and examples/rollup/rollup_test.go have gained a recipient, a begun folder, distinct addresses, a genesis, `ZeroNonce` or the launch. So have conformance/rig/network.py, play.py and watchers.py, and plays/roster.py, for the launch. conformance/rig/clients.py and record.py only keep what the new checks need.

## Stricter

Python's test_pay.py, test_bounds.py and test_node.py, cmd/tidewater/amend_test.go and conformance/doctor.py have gained cases, and lost none. The doctor has no case for `needs_body` of a body, or for an early `needs_body`. The case of a copied key in client/testdata/records.json covers only a copy with another inode.

The test of a liar with two servers in client/liars_test.go now lies about the first item only. It still expects the double payment of bug 2153.

## What was done about it

1. Promise 65 says again that a wrong expiry hides no item. Both judges hold `needs_body` to the rules that `never` of an ID had, with one exception: with a wrong expiry, it is judged so only outside faults and repair. The rule was first restored whole, and failed once in a run of `chain`. A builder whose disk had been rolled back 6 s before said `needs_body` of an item of batch 30, whose stated expiry was long past. That record was not kept; by reading, the builder was catching up, as in [an earlier failure of the old rule](../the-long-tier-in-parts.md). A node can't know that it has the newest batch, and that answer is not final, so promise 66 judges it there. The doctor has three more forgeries: that denial, `needs_body` of a body, and an early `needs_body`.
2. followers.py asks about each item both ways. It judges `needs_body` as it does `never`, at every node, and fails `never` of an ID. The askers ask both ways too, with a wrong expiry in a third of the IDs.
3. a-silent-signer first pays with a signer that answers, and has `--control`.
4. the-last-nonce is unchanged.
