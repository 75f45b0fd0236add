# A registrar's retry dropped her saved lowering

- Kind: security
- State: fixed
- Test: `later_orders.txtar`

## How it showed

A model acting as a tester set a limit of 5 under `--id`, then 500, and left one of 20 with no answer. A retry of the first dropped the 20, and 500 stayed.

## What caused it

[An earlier fix](resend-raised-a-limit-that-was-lowered-under-an-id.md) took for new any id that a registrar may not ask about.

## How it was fixed

The command asks the region's time before it drops anything in doubt. If the receipt is a replay from before then, it saves those orders again, under their old dates. If the region does not tell the time, nothing is dropped or sent.

To drop nothing until the receipt was weighed. But if a new lowering is applied and its answer lost, `resend` then applies the older raise after it.

## What it cost

One more request in that case. If the region fails between the question and the receipt, or the command is killed there, the saved order stays dropped. The command has said so by then.

Its tester, a model, found two more ways for `resend` to apply a saved raise, both of which 5bbbacc2 has too. A lowering under `--id` that fails in an outage leaves the raise saved.
And a lowering that another desk applied, retried under its id at this one, saves the raise again. Neither was judged worse than the bug, so the fix stays, and both are listed as open.
