# A retry said that nothing had happened, of an order that was applied

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester of the clients found it. A refund's answer was lost, and the region went out of reach. The same command with `--id`, as the hint advised, exited 4. So did a purse's payment.
`doubt.txtar` shows it.

## What caused it

Those commands read something before they come to their order, and gave that read's failure as their own.

## How it was fixed

It is decided in one place, for every command that takes `--id`: while the outbox holds that id, any such failure exits 5. A second tester found that it must count an order that another command is still sending, too. Without `--id`, the failure says that an earlier order has had no answer.

## What it cost

Nothing.
