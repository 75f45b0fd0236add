# A thief barred a member from a purse that she had yet to load

- Kind: security
- State: fixed
- Test: `audit.TestAThiefCannotBarAMemberFromAPurseThatSheHasYetToLoad`

## How it showed

With stolen checkpoint keys a thief made up a purse for Ada, who had none in that region, and revoked her key there. After the cure every load of hers was refused with `no_key`.

## What caused it

A key history undoes such a revocation, and home gave one only for the purses that it knew at the cure.

## How it was fixed

A home that has ever been restarted gives the history with an account's first load or allowance in a region too.

## What it cost

One more control record for each new purse of such a region. A first load that overtakes it can still be refused, and the next is not.
