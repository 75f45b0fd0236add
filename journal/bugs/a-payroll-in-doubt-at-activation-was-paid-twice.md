# A payroll in doubt at the activation could be paid twice

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestATreasurysIDsChangeOnlyWhenTheOldOnesExpire`, `audit.TestATreasurysPayrollOfLevel1ExpiresAtTheActivation`

## How it showed

By reading. A treasury's order is unanswered when its region activates level 2. Its file is run from another machine, and then the first order lands too.

## What caused it

[The salt of a treasury's ids](a-payroll-needs-its-accounts-first-line.md) changes at the activation, so the two orders had different ids.

## How it was fixed

Ids that are made at level 1 have a mark of their own, and an activated ledger refuses them as expired. A run that is given the new salt reads the history afterwards, and so sees every old order that will ever be paid.

Keeping the old salt needs the first line, which may be in the archive. No salt would let payees test guesses at each other's pay.
Holding payrolls until old orders lapse takes two hours, and some orders never lapse.

## What it cost

One rule in the ledger and the deep audit. A run that spans the activation is cut short, and needs `--resume`.
