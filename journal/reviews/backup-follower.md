# Review: the backup follower

An independent trial, as an operator with only the runbook. Five real nodes were founded by hand, with logs of 64 KiB and volumes of 32 KiB, and took about 60 payments a second throughout.

## Found

- [A follower went on under a bare mount point.](../bugs/a-follower-went-on-under-a-bare-mount-point.md) Fixed.
- [A follower's base stayed without history.](../bugs/a-followers-base-stayed-without-history.md) Fixed.
- [An officer's key could be the follower's.](../bugs/an-officers-key-could-be-the-followers.md) Fixed.
- The runbook's first step needed a directory that its user could not make, and its sum of disk left out the base that is on its way. Both are corrected.

## What held

| Tried | Result |
|---|---|
| 40 kills, each within 0.4 s of a start | The copy verified, and held all that was said to be copied |
| Away until every node's log was trimmed | A new base within two seconds |
| A drive filled to the last byte, and then cleared | `copied` was false, the lag grew, the copy verified meanwhile, and it caught up |
| All five homes and marks put back while it was away, and their logs trimmed past its last entry | Contradicted at the first poll. Both histories were kept, and the alarm was in `status` and the metrics |
| Another backup key, and a public half in a key's place | Refused, with the cause |
| The follower's key for `status`, balances, history, `backup make`, `allow`, `accept-loss` and `links` | Nothing was read or changed |
| All five killed under load, and restored with `--history-later` | The supply was whole, and `backup refill` brought the history |

The units pass `systemd-analyze verify`, and the alerts their tests. The simulation crashes the follower at every write in one seed of 32.

## Not tried

- A real FAT drive, or a file above 4 GiB. The simulation cuts files into pieces of 16 KiB by the code that cuts them at 2 GiB.
- The unit under a running systemd.

## Left as it is

- Rot in the very last run of the log looks like a torn end, so a restore passes over it in silence.
- A rollback to before `backup allow` takes the grant with it. The follower is then refused, and cannot report the contradiction until it is allowed again.
- A thief of the follower's key can claim entries that no copy holds.
