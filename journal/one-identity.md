# A payment has one identity

**The problem.** A named payment was made again whenever its record was not where the call looked ([bug 2140](bugs/bug-2140-a-missing-record-means-unpaid.md)), or had another spelling ([bug 2143](bugs/bug-2143-one-invoice-has-two-names.md)). The missing invariant: no record counts as "unpaid" only in a folder that is known to be the sender's.

## What a first use looks like

| option | why not |
| --- | --- |
| Ask the chain whether the sender has paid before | Nodes keep 17 minutes. |
| A folder in the user's home, by network and sender | It finds a copied key's records, but a fresh container has a fresh home. |
| Demand that the folder exists | A fresh volume is an empty folder. |
| A flag for the first payment | It would stay in the script. |
| `keygen` makes the default folder | A sender that uses `--records` then has two begun folders, and a run that leaves the flag out pays again. |
| Always a step by hand | It is the simplest, but breaks every documented first payment. |
| **`keygen` leaves a note, which the first payment renames into its folder** | Chosen. One rename is atomic, so the note serves once. It names the inode of the key's file: a first form did not, and each container from an image with both files would have paid again. And the documented uses of the command and Python work as they did. Any other folder is begun by hand, with no new command. |

Records stay at `FOLDER/NAME`, with no level for the network or the sender. A record's items show both, and a call with another network or key is refused as `NameTaken`. With such levels, a new key would have paid its invoices again, and wallets of f4aad09f would have missed new records.

## Leading zeros

Refusing `0017` would send its users to `17`, which has no record, and so pay their invoices again. Refusing a second spelling needs a lock between the two. So a number has one folder, and older spellings are looked up first.

## Three copies

None was deleted. Python's `pay` works with no binary, through a proving service and with the caller's own HTTP client, and both uses are documented. The page has no folder and no names. Go, the command and Python run one table, `client/testdata/records.json`.
