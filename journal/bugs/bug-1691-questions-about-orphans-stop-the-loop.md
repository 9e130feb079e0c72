# Bug 1691: questions about orphans stopped a builder's loop

**Found by** the profiles of `sharded-hostile` on 160 real machines. Most builders had a step of 700 ms, and 159,000 pairs were late.

**Cause.** To find an item in an orphan, the loop hashed every item before it. A hostile relay can make orphans of 1,000 items, and ask for hundreds of their fates at once.
As much time again went on searching the pool's tables, of which there are hundreds once some segment of each has stayed pending.

**Fix.** The orphans' index keeps each item's position. A table keeps where each bucket of keys ends.
That took a question of 600 tables from 248 to 273 µs down to 119 to 132 (`BenchmarkAQuestionOfEveryTable`, three runs each, on a busy machine). Merging old tables would gain more, and is not built.
