# An operator's key could hold an office

- Kind: security
- State: fixed
- Test: `charter.TestAnOperatorsKeyHoldsNoOfficeAnywhere`

## How it showed

The threat model says that an operator can sign no order. The charter took a trustee's key, or another region's treasurer's, as an operator's.

## What caused it

Each region's keys were compared only with each other.

## How it was fixed

Operators' keys are compared with the trustees' and with every region's officers'.

## What it cost

A charter that shares a key so is refused.
