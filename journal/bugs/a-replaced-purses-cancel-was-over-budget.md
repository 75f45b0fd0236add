# A cancel of a replaced purse's payment was over budget

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestACancelForAReplacedPursePassesItsBudget`

## How it showed

A model acting as a tester spent a purse's budget, and cancelled what the purse before it had sent. The answer was `over_budget`, though a cancel that would take effect always passes.

## What caused it

The budget had its own copy of the rule for who may cancel, which lacked level 3's case.

## How it was fixed

Both now ask one function.

## What it cost

Nothing.
