# One treasurer's cent kept a member from her balance

- Kind: lost data
- State: fixed
- Test: `api.TestACentFromOneTreasurerDoesNotKeepAMemberFromHerBalance`

## How it showed

A tester, which was a model, had a treasurer pay 0.01 in the run `#opening balances`, within her own limit. The roll then called the member funded.

## What caused it

Any payment of that run counted as the balance, though only a proposed one has had two officers.

## How it was fixed

What was paid without a proposal only counts towards the balance. The rest is proposed as usual, and the plan names the line.
A rule of the ledger could have refused the cent, but would not have mended a region that has one.

## What it cost

Nothing.
