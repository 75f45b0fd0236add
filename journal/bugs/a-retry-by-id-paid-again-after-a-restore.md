# `pay --id` paid a second time after a restore

- Kind: lost data
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester of the clients found it. A member paid 30 to another region, hers was restored, and the corrections charged her for it. `receipt` then advised the same command with `--id`,
which paid again. `disaster.txtar` shows it.

## What caused it

The command signed for the present generation, unless the first attempt was still in the outbox. So the region could not tell that the order might be one that it had forgotten.

## How it was fixed

An order with `--id` is signed for generation 0, unless it is in the outbox or `--generation` is given. A region that has lost history gives its receipt if it has one, and otherwise
turns it away. The command then exits 5, and says to ask the payee.

A second tester found that a stale charter gave a useless hint, that `receipt` did not speak of restores, and that a purse's revocation took its generation home. Those are mended too.

The ledger cannot do this for every client, since a certificate does not carry its order's id. The Go client's `Send` has [a fix of its own](the-go-client-paid-again-after-a-restore.md).

## What it cost

In a region that has lost history, a job that makes its own ids must add `--generation`.
