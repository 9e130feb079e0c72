# Bug 1058: the gate began its tests before their tools were installed (closed)

**Found by** the gate, in which one test of the example page waited for two minutes for a form that never showed. In 450 loads outside the gate, it always showed.

**Cause.** `prepare` waited for `$!`, which the step `build` had changed. In the failing run `unit` began at 7 s, and `typescript` ran until 64 s. That step deletes and installs the page's modules, so a page that loaded meanwhile would have no script. In a new clone those tests could be skipped.

**Fix.** It keeps the installer's process number, and waits for that.

**Test.** None of its own. The gate's table shows when each step began.
