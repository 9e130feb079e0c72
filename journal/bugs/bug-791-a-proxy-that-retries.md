# Bug 791: behind a proxy that retries, an accepted item is told as not accepted (open)

**Found by** an independent inventory of the known bugs, by reading.

**How it shows.** A proxy passes a submission to one relay, which accepts it. The answer is lost, and the proxy sends the request to a second relay, which turns it down.
The wallet takes that for the only answer, and says that no relay got the item. A user who then signs another pays twice.
`TestAnItemThatAProxySentTwiceIsNotToldAsNotAccepted` is expected to fail. The API's page forbids such a proxy, and the shipped nginx and HAProxy files never resend a submission.

**Cause.** A refusal is one relay's word about one request, and the wallet counts on each request reaching one relay.

**Why neither side can tell.** This is an argument.
Take two histories. In one the proxy tries the first relay, which logs the item and is killed. In the other that relay was killed a moment sooner.
The wallet, the second relay and every running node get the same bytes in both, so they say the same. The item is included in the first history once its relay restarts. So "not accepted" is either false in the first, or never said in the second.

| left to try | what it would cost |
| --- | --- |
| Wallets never say "not accepted" of a valid item, and wait for `never`. | After any refusal, a user must wait out the item's life before signing another. That ends raising a fee after `fee_too_low`, for users with no proxy too. |
| A request names the one relay that may take it, and any other relay's refusal is not conclusive. | A new part of the API, in all three wallets. Behind a balancer that doesn't keep a client at one relay, most requests would reach the wrong one. |

**Attacked** on paper, by an independent test. The two histories can't be told apart. But that shows a price, and not that no fix is possible: the first row of the table is a complete fix.
So the bug stays by a choice, which rests on the API's rule against such proxies.

The first row could cost less. A refusal that comes before the wallet has sent any of the item, as with `Expect: 100-continue`, is conclusive behind any proxy. That covers refusals for load, but not `fee_too_low` or `declined`, which need the item.

**Tried: the first row, at that lower price,** in the Go wallet. Only a refusal before any upload, or of bytes that no relay could take, stayed conclusive. The bug's test then passed, and two others failed:
`TestSubmitSaysWhetherTheItemMayHaveGotIn` and `TestAWalletLooksForTheEarlierItemsRelayOnlyWhileThatIsFree`. They hold two promises to users with no such proxy: that a relay's own refusal lets them sign again, and that sending in order finds the right relay behind a balancer.
The trial was taken back, since it breaks programs that follow the API's page for the sake of a proxy that the same page forbids.

**Verdict** of [an independent test](../reviews/review-of-appeals-and-retired-keys.md), by reasoning. The trial was a real one, and the two tests that it broke hold documented promises. It confirms a conflict between promises, and not that no fix is possible. The second row is untried.

**[The call that pays](../paying.md) is safe behind such a proxy.** It takes no refusal for proof, and signs again only after `never`. `Submit` and Python's `submit` are as before.
`TestBehindAProxyThatResendsAPaymentIsMadeOnce` and its twin in Python have scripted nodes, and `test_the_command_and_the_recipe_share_a_record_behind_a_proxy_that_resends` has real ones.
