# Bug 637: the recipes could not finish what had expired (closed)

**Found** by an independent test of the clients, on real processes. `pay_once.py` said to run it again, and once builders had pruned that time no run could pay. `send_bulk.py` counted the items that had expired, but neither named them nor signed them again.

**Cause.** Neither saved a final fate, so each run asked again about every item.

**Fix.** Both save each final fate, in a new table beside the old one. `send_bulk.py` lists the lines that are not paid, and those that are unknown. A later run signs just the lines whose `never` is saved. So the first run on an old file, whose user may have paid the rest in another way, only lists them. New bundles keep within the network's limit, and a second try has 100 items in each, which a quota or a slow application is likelier to take.

**Tests.** `test_the_books_outlast_the_builders_memory` and `test_a_rerun_pays_just_the_lines_that_were_listed_as_not_paid` failed without the fix.

**Cost.** The recipes are longer. A fate that no run saved before every builder pruned it can't be learned, and the recipes say so and pay nothing.

`send_bulk.py` also reads blank rows, its own header, semicolons and tabs, and names the line of any other fault before it sends anything. `--bundle` skips blank lines. That is the clients' part of bug 643: see `test_a_file_is_read_as_people_save_it` and `test_a_bad_file_pays_nobody`. Of 130 variants of three files, none was misread.
