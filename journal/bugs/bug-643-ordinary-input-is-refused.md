# Bug 643: ordinary input was refused, or ended in a traceback (closed)

**Found by** an independent test of the clients.

**How it showed.** `prove --bundle` refused a blank last line. `send_bulk.py` failed at a blank row, a header, semicolons or no rows. A node refused an empty `TIDEWATER_CORES` or `TIDEWATER_LOG_LEVEL`.

**Cause.** Each parser was written for clean input only.

**Fix and tests.** The files' part is with [bug 637](bug-637-an-expired-invoice-is-stuck.md), and the variables' with [bug 645](bug-645-a-token-in-an-error.md). Neither costs anything.
