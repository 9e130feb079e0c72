# What a machine of relays does

## The question

At full size a machine with 33 relays is 44% in nodes and 19% in the kernel, and has a thread waiting for a core 42% of the time, though it is 30% idle ([the trace](where-the-time-goes.md)).
On one machine, loopback hides what the network and the host cost. **What takes that kernel time, and why do threads wait beside idle cores?**

Eleven machines of 8 cores have the same density: 264 relays and 3 builders. We sample the whole of one machine with `perf`, and record its scheduler.

## The answer

Real processes at e7ed52ba, once, with 40 s of load. The p99 was 2.03 ticks with nothing apart.

| cores of one machine with 33 relays, of which the host stole 4% | |
| --- | --- |
| the provers | 2.85 |
| Go's scheduler, looking for work and parking; its monitor thread | 0.30; 0.10 |
| the loops | 0.26 |
| links' readers and writers | 0.23 |
| the machine's tunnel to the others | 0.22 |
| the lab's clients, and its delays | 0.21 |
| the log's writes and syncs; the API | 0.11; 0.07 |
| all else | 0.27 |

Each relay made about 650 system calls a second, and half of them only waited or woke a thread.

- **The load has no bunches.** In steps of 20 ms it shows no pattern within a tick, so the slots of a machine's relays are not at fault.
- **These guests' kernel packs threads on few cores** (`sched_vcpu_pack`), and a halted core is slow to wake. With the scheduler traced, some core was idle while a thread waited for four fifths of the time. The tracing itself made that worse. So each hand-off between threads costs more there than on one machine.
- **One machine of the eight with relays lost 51% of its time, and had 91% of the slow pairs.** Its relays' folds were off their cores for 111 ms in the mean. They refused two fifths of their items. Those went to other relays, and were seldom slow: the slow ones were those that they accepted.
