# `recover` works from its inputs

## The problem

`recover` resumed by asking whether a file existed. Four scripts on real nodes showed it exit 0 without a later backup, another `--without`, a cap or a waiver.

## What was chosen

Whatever an earlier run left is compared with this run's inputs before it is used. The other options were weighed and not built, so they have no figures.

| Left behind | On a difference | Instead of |
|---|---|---|
| A restored node that has not met the others | Restore afresh | Restoring at every run, which draws a new share of the lineage and fails while the node runs |
| A restored node that has | Ask for `--set-aside` | Obeying, though its ledger may hold payments by then |
| A draft | Refuse, and say to delete it | Drafting again if it has no signature. A copy may be with the trustees, and two amendments of one number fork the charter |

Backups are compared by their last entry. A restore into a scratch directory would be exact too, but takes a whole replay at every run.
Rulings are noted under the order's id and not the file's name, since a signed copy of a deleted draft may come back under that name.
A flag that is left out changes nothing, because the manual has the operator run the bare command for days.

The office accepts an earlier backup of the same lineage, since it takes only old volumes from it.
