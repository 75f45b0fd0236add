# A payment was made beside its own proposal

- Kind: lost data
- State: fixed
- Test: `approvals.txtar`

## How it showed

A model acting as a tester proposed a payment, paid it with `pay --id`, and approved it too. A bill that the console had proposed could likewise be proposed again by `pay`.

## What caused it

The command took any `--id` for a retry, and did not look at the proposals. When it did look, it compared whole orders, and the console makes another kind.

## How it was fixed

It looks unless the order is already saved, and lets a match through only if the id has been decided. It compares payee, amount and memo too.

## What it cost

One more read before a treasury's payment under an id.
