# Fitting the host

## The problem

Troubles that other systems' operators have reported were tried on 4 to 7 real processes. All figures here are from such runs.

| trouble | before | after |
| --- | --- | --- |
| the log's reader stalls | the node freezes, `/livez` says 200, and SIGTERM does nothing | it works on, and ends when told to |
| 1,024 descriptors, and 1,100 idle clients | 0 blocks in 30 s | 15 |
| each name has two addresses, and the first is dead | not ready in 30 s, and nothing logged | ready in 1.4 s |
| a renewed certificate | needs a restart | served at the next handshake after 2 s |
| a file with a byte order mark; an ID with `0x` | rejected | read |

## The log

A queue of 2,048 lines stands before the log, and drops what has no room. A queue of bytes before standard error would have been simpler, but an embedded node
brings its own `slog.Handler`, which can stall too. So the queue holds records. Their values are turned into text first, since the caller may change them; the cost is that a list in a JSON log is now a string.
Lines that are still queued are lost in a crash.

## Liveness

| option | |
| --- | --- |
| `/livez` asks the loop, as `/readyz` does | It would wait behind clients' calls, so an overload could get a node restarted. |
| the time since the last turn | A node that has just been thawed looks dead. |
| **the age of the present turn** | Two stores, 16 ns a turn. The loop waits nowhere else but for its next event. |

Draining asks the loop too, so the process gives up on it after 9 s and 7 ticks. That is a crash, which the disk's formats allow for. An embedded node has no such end.

## Descriptors

Refusing to start under 4,096 would have been shorter, but 1,024 is a common limit and plenty for a small network. So the disk gets 256, peers what the roster suggests, and strangers the rest:
a quarter for handshakes at the peers' port, whose 1,024 could have used up the limit alone, and three quarters for clients. The reserve is an estimate, and nothing holds the disk or the peers to it.

## Names

A longer deadline for dials would have slowed every recovery from a cut. So a dial starts on all of a name's addresses within 500 ms, and takes the first that answers. A lookup outlives its dial,
and the last answer is used while the name server is slow or down. A stale address is safe, since the handshake says who is there.
A name of which one address answers with the wrong node is not helped.

## Slow lines

A page of the roster is up to a megabyte, and had 3 s. It now has 3 s to begin, and a minute to end. An upload's time stays short by default, since that is how soon a wallet leaves a silent relay, and is a setting at both ends.

## Paths and passwords

Mending each error that names a path had already missed some: a prover's socket, and a builder's reasons for not voting. The API now takes the node's folders out of every problem and reason that it serves.
Likewise a client takes the password out of its URL once, at the start, and not wherever the URL is printed.
