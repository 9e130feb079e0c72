# Checks at 4ff7dae

Short independent tests of the clients and of the operator's tools found bugs 1050 and 1051. No record was checked against the promises. The long tier, the soak and the timing against 594437d were not run.

## New seeds, simulated

Of 10,000, 30 failed, and 68 more met only bug 240 ([the list](results/search-at-4ff7dae.txt)). [All are traced](fifth-search.md).

## The earlier finds' scripts, on real processes

- `copied-batch.py` fails, since it follows an old guide and `verify` now exits with 3.
- `backlog-of-a-dead-relay` can't build its backlog: only 1,000 items were `replicated`, which fits bug 700.
- `pruned-batch-called-lost`, `an-expired-invoice-is-stuck` and `split-fates.py` were stopped after 700 s, with no verdict.
- `soak`, `custody`, `flood`, `outage` and `storm` need arguments, and were not run.

[Each script's exit status](results/scripts-at-4ff7dae.txt) is recorded. The output of those that passed was not read.

## What held, in one run each on real processes

The exit queue under kills; going from one builder to four and back; `--redirect`; kills with no chain; and `ServiceProver`.
Upgrades from 594437d and dc2b026 lost nothing, but the script could not show that items were pending.

## Seen once, and not traced

- Behind the shipped nginx file, a payment expired while its relay was paused and three others were healthy. The client said so truly. HAProxy's file did not have this.
- Behind HAProxy, a client's own `X-Forwarded-For` got past its quota. That client shared the trusted proxy's address.
- An even fork showed no alarm in the status after 12 s, and no relay had the checkpoint that the cure begins with.
- Restoring a builder needed `--join` after an amendment, which the guide's steps omit.
- With no chain, `send_bulk.py` asks for a rerun that can settle nothing.
