# Bug 2145: a paid order was told as `invalid` (closed)

**Found by** a review of the promises.

**How it showed.** An order was sent with `--trust`, and included. A second run without that flag printed `invalid`, and exited with 1.

**Cause.** An error was undecided only where some code had wrapped it. Errors of settings were not.

**Fix.** In `Wallet.pay`, and in the command's `withPaymentStatus`, every failure is undecided unless it comes with evidence. `invalid` is only for an order that is itself wrong. An outcome has `setup` if the payer's settings are at fault, so that a service's client stops asking.

**Cost.** A missing genesis file gives status 3, even at a first run.

**Tests.** `TestWhicheverCallFailsNoErrorSaysNotPaidOfWhatIsPaid`, `TestAnOrderThatIsOnItsWayIsNotInvalidForLackOfNodes` and `TestNoMistakeInASecondRunSaysThatAPaymentIsNotMade`.
