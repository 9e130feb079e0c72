# A gentle return

## The question for real machines

When a third of the relays come back at once, does a wait for a turn keep the items of a machine's other relays on time, and is every relay still ready within 10 s?
One machine can't say: its builders share the crowded cores, and the simulator charges nothing for a process's start.
