# A key was called revoked that could still spend at home

- Kind: wrong answer
- State: fixed
- Test: `cli.whose_account.txtar`, `cli.revoke_abroad.txtar`

## How it showed

`key revoke --region` said "Revoked", and the thief went on spending the member's account at home.

## What caused it

The order went to the purse, and a home never hears from its purses.

## How it was fixed

At a purse the command revokes the key there and then at home. It says "Revoked" only when home has, and otherwise fails, saying
what the key may still spend.

## What it cost

Nothing.
