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

A first closing began at midnight, which left out the evening of a trader who shut late. Beginning on the day that the till was set up was rejected: devices in use have no record of that day, and earlier sales would still be in no closing. Beginning with the account made a second device count every day that the first had closed. So it begins with the previous day, and the screen says so. It keeps digests of the earlier lines too, since a restore may reach back beyond its beginning.
