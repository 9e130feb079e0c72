# Bug 2146: the example page paid twice, and claimed a payment of another network (closed)

**Found by** an independent test in Chromium.

**How it showed.** A double click on "Forget it" forgot two payments, since the next button slid under the pointer. On a new network the page said "You have already paid this". A second payment that failed erased the record of the first, so a plain Send paid again.

**Cause.** Each button guarded only itself. The books had one place for a payment, whatever its network, and struck a paid entry before the second was signed.

**Fix.** No button takes the second half of a double click. A paid entry that is struck leaves a receipt under its network, and the page looks for one just before it signs. The button for a second payment reads the form again.

**Cost.** Send asks the relay for its network before it says that a payment was made. If that relay is down, it names the network of the payment.

**Tests.** In Chromium: `ForgetsOnePaymentForADoubleClick`, with real clicks at fixed coordinates, `KeepsEachNetworksPaymentsApart` and `RemembersAPaymentThoughItsSecondFails`, in test/browser_books_test.go.
