# What operators see, and what ships

**The problem.** The wait was on none of 21 panels and in none of 30 alerts. Nothing shipped for Kubernetes, nginx's file stopped at 508 clients,
`dir = "~/data"` made a folder named `~`, a log rotator's SIGUSR1 took a relay out of service, and a devnet refused its own folder.
All figures here are from real processes on 2 to 4 cores, over loopback, one run each.

## The dashboard

It is read from the top: what users get, by shard; the stage that is late; the node at fault. The new metrics are the wait's `shard`, a relay's time to `final`,
a builder's two stages of a block, blocks by maker, what a halt waits for, and the time for which threads wait for a core.

A devnet of 8 relays in 2 shards and 4 builders, at 16 items a second, was scraped by Prometheus through four faults of 50 s:

| fault | what users get | what names the cause |
| --- | --- | --- |
| a relay shares one core with a busy loop | 11% refused, all in shard 1, `prover_busy` | that relay leads in refusals, in waits for a core (2.3 s a second, against 0.3) and in folds (1.0 s). Its status says only `ready` |
| a builder is paused | the wait's p99 goes from 0.25 to 0.49 s | it is in trouble as down, and makes no blocks |
| 4 relays are killed | no time to `final`; the chain has stood for 48 s | all 8 others wait for `witnesses`, and the four are down. ChainStands fires |
| a builder's peer port loses 25% | the wait's p99 is 0.53 s | that builder leads in the wait, and is in each of the links that resend most |

- A percentile counts only items that arrive, so a halt shows in none. One panel therefore compares the rates through the stages.
- `topk` at each moment made 45 broken lines of the panel of round trips. The worst nodes are now chosen once for the whole range.
- The time to `final` runs from the relay's planned tick, which needs no state. On the aligned schedule it is off by less than a tick.
- **No Grafana has loaded the file.** Neither Debian's packages nor conda-forge's had it. It passes the strict decoder of Grafana's Go SDK. `deploy/glance.py` runs the panels' own queries, and a test does so against Prometheus.
  The queries have not run at 4,000 nodes, where those by node may need recording rules.

## Settings, logs and signals

- One table of slips applies to every setting of a node, and to each flag that names a file or an address. To expand `~` and variables was the other way; it would have moved the folder of a node that ran on `./~/data` without a word.
- An unknown `TIDEWATER_` variable is only warned of, since Kubernetes makes such names for Services.
- Go prints a crash after it has stopped every goroutine, so no code in the process can make that JSON. A file in the node's folder would hide the report until the next start, and fail with the disk.
  So with JSON logs a second process reads descriptor 2. It has 10 MB of its own. In a container that ends with the node, it could lose the report's end; that was not tried.
- SIGUSR1 counts only with the file `HAND-ON`. An owner's request would have needed a token on every relay whose API is not on loopback, a route and a command. SIGUSR2 is some rotators' too.

## Containers

Go already counts cores by a quota. The heap's budget is now 70% of a limit on memory at most, and Go's own limit is 85% of it.
With stand-in files for the limits, of 3 cores and 150 MB, a relay took 3 cores and 127.5 MB. **No kernel has enforced a limit on a node,** and nothing bounds what is live: under too low a limit a node is still killed.

A secret is read-only, so `--launch-dir` takes the mark of the launch. The manifests give it a volume of its own, since the mark must outlive the data.
kube-apiserver 1.34 validates them strictly, and refused a misspelt field. A test plays their variables, mounts, order of starts and probes on processes.

## nginx

Twenty clients sent 20 items a second, `logged`, to four relays:

| | before | with a question to `/readyz` before each request |
| --- | --- | --- |
| calm, median | 3.5 ms | 4.2 ms |
| one relay paused for 8 s | 24 of 161 timed out | none failed; the slowest took 1.0 s |
| each relay restarted in turn | 44 of 275 got `not_ready` | none of 297 |

See bugs [1055](bugs/bug-1055-nginx-stays-with-a-paused-relay.md), [1056](bugs/bug-1056-unfinished-uploads-fill-nginx.md) and [1860](bugs/bug-1860-unfinished-headers-fill-nginx.md).

## Clients under bursts

HTTPX allows 100 requests at once, and keeps 20 connections for 5 s. The Python client now has no cap, and keeps them for 30 s. The live page kept 8, and now has the Go client's transport, as a follower does.
A browser opens six connections to a node over HTTP/1.1, which a page can't change.

## The devnet and the release

A devnet's shape and ports are read back from its genesis, so older folders resume too. It holds its folder and its ports before it writes anything.
`deploy/release` replaced goreleaser's file, which had no wheel. `test/release` installs from its files and from a git URL, and has an item included at every builder with each.
