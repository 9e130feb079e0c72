# Bug 764: the API's page gave two statuses for a batch without its commit (closed)

**Found by** an independent record of what clients sent and got back. `verify` exits with 1 for a batch that was fetched with `commit=false`, and the page said 3 for any file with no commit.

**Cause.** The page was too short. Since [bug 20](bug-20-verify-asks-one-question.md), a file that claims a height and shows no commit is not what was asked for, and gets 1. One that claims no height gets 3. Neither status passes a file.

**Fix.** The page now tells the two apart. The program is unchanged, since scripts and the outside check go by its statuses.

**Tests.** `test/verify_test.go` already has both cases.
