# Bug 618: a null or an empty value was taken for the default (closed)

**Found** by an independent test of the clients, on real processes. `"target": null` paid the zero account, and `--sender ""` signed with a throwaway key.

**Cause.** Package json skips a null, and an empty string stood for a flag that was left out.

**Fix.** A line with a null, or with one field twice, is refused by its number. So are an empty `--sender` and `--amount null`. Python's `CommandProver` passes an empty sender on.

**Tests.** `TestInputThatMayMeanAnotherPaymentIsRefused` and `test_an_empty_sender_is_not_left_out` failed without the fix. The first cases now pay nobody.

**Cost.** Each line is read twice. A program that wrote null for a default must leave the field out.
