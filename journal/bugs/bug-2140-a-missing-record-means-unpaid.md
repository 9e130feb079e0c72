# Bug 2140: a missing record meant "not paid yet" (closed)

**Found by** a review of the promises.

**How it showed.** `submit --until-included --sender a.key --name inv17`, and then the same with a link to that key, paid twice. So did a copied key, or a fresh container. Both runs exited with 0.

**Cause.** The default folder was the key's path as typed, and every client made a missing folder in silence.

**Fix.** A new name is refused, as undecided, unless its folder has been begun. `keygen sender` leaves a note that the key's first payment moves into its folder, so a new key begins exactly one. The default folder follows links. `send_bulk.py` keeps its record there too. [The design](../one-identity.md) has the options.

**Cost.** A Go program, a `--signer`, and an old key that has never paid need one step by hand. A folder that is restored from a copy is still believed. So is the note in a snapshot of a whole disk. [Bug 2332](bug-2332-a-copied-key-begins-a-second-folder.md) closed the case of a container's image.

**Tests.** `client/testdata/records.json` is one table, which `TestAPaymentHasOneRecord` runs against the command and Go, and `test_a_payment_has_one_record` against Python. It has the records of f4aad09f. Also `TestANewKeyBeginsOneFolderOfRecords`, and `test_nothing_is_paid_again_once_the_records_are_gone`.
