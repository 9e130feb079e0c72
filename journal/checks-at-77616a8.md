# Checks from outside at 77616a8

## The question for a cluster

Does a real power cut, which drops what was not synced, or a machine's real wrong clock, lose a confirmed item or cause a wrong answer?
One machine can show neither: a kill keeps the page cache, and all its processes have one clock. So far a library stood in for the first, and a patched standard library for the second.
The smallest cluster that answers it has a machine for each of 8 relays, 4 builders and 2 followers, and one for the clients: 29 cores, for a quarter of an hour.
