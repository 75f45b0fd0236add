# A new archive drive counted before it was filled

- Kind: lost data
- State: fixed
- Test: `archive.TestOnlyCopiesThatWereReadBackAndAreInReachCount`, `archive_burnt.txtar`

## How it showed

A tester, which was a model, changed the three drives for empty ones in turn, and ran `status --wait` between them. It said "healthy" throughout, and 11 of 19 volumes ended on no node and no drive.

## What caused it

Only a failed attempt raised the alarm. A volume that was merely short of copies kept its note of being secured, and was counted nowhere. A drive also filled at about 2 MiB/s, since each volume was read four times at a fixed pace, and all five nodes wrote the same one.

## How it was fixed

Each node has [one count](../archive-count.md) of the copies that it has read back and can reach, and raises `archive_failed` while a volume is short. The filling goes at the pace of backups, reads only what it has not read before, and begins with the fewest copies, in an order drawn by lot.

## What it cost

`status` is not healthy while a drive fills, or while a node with a new home reads the archive back. A node's note now has content.
