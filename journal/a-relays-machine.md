# What a machine of relays does

## The question

At full size a machine with 33 relays is 44% in nodes and 19% in the kernel, and has a thread waiting for a core 42% of the time, though it is 30% idle ([the trace](where-the-time-goes.md)).
On one machine, loopback hides what the network and the host cost. **What takes that kernel time, and why do threads wait beside idle cores?**

Eleven machines of 8 cores have the same density: 264 relays and 3 builders. We sample the whole of one machine with `perf`, and record its scheduler.
