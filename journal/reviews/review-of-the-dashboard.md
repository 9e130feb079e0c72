# Three planted faults, from the dashboard alone

An independent test, on real processes: a devnet of 8 relays in 2 shards and 4 builders, beside a real Prometheus, on a busy machine.
Someone who wrote none of the dashboard planted one fault in each of three runs. A second reader, a model that had seen none of the code, got only the panels as `deploy/glance.py` prints them, the alerts, and `tidewater status`. No Grafana was at hand.

| planted | the reader's finding | from |
| --- | --- | --- |
| 700 ms added to each of relay 3's syncs | a slow disk at relay 3 | its status, and the panels for syncs and refusals |
| all packets to and from the builders' peer ports dropped | the builders are cut off from each other, probably by a firewall | each builder "hears 1 of 4", and the chain stands |
| a limit of one byte on the files of relays 2 and 6 | those two can't write, probably by a limit on file size | their status, and the panel of nodes in trouble |

**What misled it, and is not mended:**

- The relay with a slow disk is `ready`, and not among the nodes in trouble. `disk_failing` is the code for both slow and unwritable disks.
- In the cut, relays say to bring back builders that are running. A builder's links read "4 of 4", which hides those that it has lost.
- The error of a write names no file. Alerts give addresses, and not nodes' names.
