# An errand kept the address of a purse that the switch retires

- Kind: weak check
- State: fixed
- Test: `audit.TestAnAllowanceOfLevel1GoesOnInTheNewPurseWithinItsCap`

## How it showed

`drill upgrade --scale 0.3 --seed 490312680114` broke the promise `allowances` ten times: "the purse: saw -1". Each of those errands still held its 300 in the end.

## What caused it

Each had loaded its purse before the switch, and gave its allowance or drew a top-up after. That [retires the purse](../purse-anchors.md#the-switch), which then has no keys. The errand went on reading the old address.
In the short run that `make test` makes, the errands are over before the switch. The documents named a load and an allowance as what retires a purse, but not a top-up.

## How it was fixed

The errand follows the purse once, and only if it had no anchor, has shut its owner out, and another with an anchor has taken its place. The top-ups must still be 20, 20 and 10.
A load that was not yet spent must come home whole. The documents now name the top-up.

## What it cost

Nothing in the product. With the same seed, ten errands followed their purses, and each ended right.
