# The hledger journal misdated lines, and booked a member's own money as income

- Kind: wrong answer
- State: fixed
- Test: `cli.periods.txtar`, `cli.books.txtar`

## How it showed

One line dated ahead gave its date to all that followed. A returned payment and a purse come home were income. A quiet period
showed a balance of 0.

## What caused it

Dates were kept in order by carrying the latest forward, any credit was income, and only a first line wrote the opening balance.

## How it was fixed

A line takes the earliest date of those from it on. What comes back undoes an expense, and a member's own money comes from
`equity:transfers`. A quiet period opens with the balance before it.

The other half was found later: a purse's load, and its sending home, were booked as expenses, so 500.00 that went out and came back
showed as 1,000.00 spent. They are transfers now. A line does not say what its export was for, so the journal asks about each that may be one.

## What it cost

A journal reads the history twice.
