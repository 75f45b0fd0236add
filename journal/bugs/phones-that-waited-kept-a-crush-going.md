# Phones that waited kept a crush going

- Kind: load
- State: fixed
- Test: `phone.TestThePhonesFailOverAsTheTableSays`, `web.TestThePagesFailOverAsTheTableSays`

## How it showed

A tester, which was a model, traced `overload`. After the crush had ended, 8,000 to 14,000 dials came each second beside 1,000 new members, who waited for 18 s and more.

## What caused it

The crush had left 70,000 dials waiting. Their phones stood back, but dialled again after each pause, though every such dial is labelled as spare and can only be reset.

## How it was fixed

A wallet that stands back makes no labelled dial until its oldest copy is twelve seconds old. See [coming and going](../coming-and-going.md). This is one cause of the slow recovery from overload, and does not end it.

## What it cost

If that copy is at a node which the phone alone cannot reach, its next dial comes at 12 s, and not at about 6.
