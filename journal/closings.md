# A till's closings

Each sale must be in just one of a device's closings. A restore or a rollback gives the numbers of forgotten lines to new ones, so the next closing has to find which closed lines still stand.

| Way | Result |
|---|---|
| By time | Lost up to four sales in 3 runs of 9: [the bug](bugs/a-restore-spoiled-a-tills-closings.md) |
| By number and time | Lost a sale after a closing under clocks 400 days ahead. It also cannot see a rollback, which keeps the history's name |
| A digest of the last line | Not built. It shows that something was lost, but not how much |
| Ask the region where it was restored | Not built. A region that was rolled back does not know |
| **A digest of each line** | Chosen. It needs no clock, and one read when nothing was lost |

A digest is 48 bits. Only the newest closing keeps them all, for the account's last 50,000 closed lines. A loss of more than that falls back on number and time.

A first closing began at midnight, which left out the evening of a trader who shut late. Beginning on the day that the till was set up was at first rejected: devices in use have no record of that day, and earlier sales would still be in no closing. Beginning with the account made a second device count every day that the first had closed. Beginning with the previous day still did so for one day.
So a till now notes the newest line that it first sees. A first closing begins with today, or with yesterday if that line is not yesterday's last or a later one. A device with no such note gets today, as in the last release. It keeps digests of the earlier lines too, since a restore may reach back beyond its beginning.

A closing of the last release has no digests or export ids. To fill them in when the new pages open was weighed, but a loss can come first. So its cut goes by date, with ten seconds' grace if the balance agrees, since a node's clock may lag behind the leader's.
Once lines have been lost from it, no correction counts as a sale on that device.
