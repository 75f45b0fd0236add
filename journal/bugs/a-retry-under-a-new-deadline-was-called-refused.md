# A retry under a new deadline was called refused

- Kind: wrong answer
- State: fixed
- Test: `api.TestAConflictBringsTheFirstReceiptIfOnlyTheDeadlineDiffers`, `cli.TestScripts`, `cli.TestUpgradeScripts`

## How it showed

A model acting as a tester found it. `pay --id` was paid, and its retry exited 3 if the machine's clock was wrong. So did `resend` of a retry that was made in the next hour.
A registrar's retry exited 5 every time.

## What caused it

The default deadline comes from a clock, and is part of the order, so the retry got `id_conflict`. The command line made up for that by guessing the first deadline from the receipt's time.
The guess could miss, `resend` has no key to sign one with, and a registrar may not read the receipt.

## How it was fixed

The node compares the two orders. Its `id_conflict` says whether they differ only in their deadlines, and if so brings the first receipt. The command line takes that as the answer. The script is `retry_deadline`.

To replay such an order outright was weighed. But the wallet and the gateway call an order off by using up its id, and programs are promised a conflict for any other order.

## What it cost

One more read for each conflict. An older node explains nothing, so there the command line still guesses. If that fails it now exits 5, where it exited 3.
