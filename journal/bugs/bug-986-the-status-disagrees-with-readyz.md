# Bug 986: the status called a builder with a full disk ready (closed)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** `/readyz` was 503, while `tidewater status` exited with 0, `tidewater_ready` was 1, and NotReady never fired.

**Cause.** Only the probe looked at the disk.

**Fix.** The builder's status does, and the probe, the command and the metric all read that.

**Cost.** NotReady fires beside DiskFailing.

**Test.** `TestABuildersStatusAndProbeAgreeThatItsDiskFails` fails without the fix.
