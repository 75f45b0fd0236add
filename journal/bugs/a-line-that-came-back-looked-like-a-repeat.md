# A line that a second restore brought back looked like a repeated webhook

- Kind: wrong answer
- State: fixed
- Test: `webhook.TestALineThatANewerBackupBringsBackIsNoRepeat`

## How it showed

By reading. A region is restored from last night's backup, and then again from a newer one. The shop hears of a payment, of its loss, and of the payment again under its first `webhook-id`.
A shop that passes over repeats, as the convention advises, would hold the order for unpaid.

## What caused it

The id came from the line alone.

## How it was fixed

The forwarder counts how often it has taken each line back, and the id ends with that count.

## What it cost

One more read for each event.
