# An independent test of the seats' fixes

It covers bugs 601, 607, 608, 613, 619 and 721. It traced [bug 722](../bugs/bug-722-unconfirmed-while-every-key-changes.md).
