# A line of totals was brought in as a member

- Kind: wrong answer
- State: fixed
- Test: `roll.TestALineOfTotalsIsNoMember`

## How it showed

A roll of four members ended with `4 members,Total,20135.00`. The preview found no fault, and offered five accounts and twice the money.

## What caused it

Such a line was known only by a member number with no digit. A count or a year has one.

## How it was fixed

A row is faulty if the only word of its number or its name is "total" or "subtotal". So is a last row that has the count and the sum of those above it.

## What it cost

A member whose whole name is Total needs a longer one. A subtotal with a number and another label still passes, so officers must compare the preview's total with the old books.
