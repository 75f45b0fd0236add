# Today's mistake could not be asked back without the archive

- Kind: crash or hang
- State: fixed
- Test: `web.TestTodaysMistakeIsAskedBackAndReturnedWithoutTheArchive`

## How it showed

A tester, which was a model, took the archive away from nodes that keep under 90 days. `mistake ask` and `mistake list` then failed for a payment of a second before.

## What caused it

Both, and the pages, read 90 or 180 days of history whatever the payment's age.

## How it was fixed

They read the newest lines that are in reach. Those hold all that followed any payment among them. Only a payment that is not among them needs the archive. The member's other accounts are read from the payment's time on, and must be whole.

## What it cost

While the archive is away, the command's list says that it leaves out older payments.
