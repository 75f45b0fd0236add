# A thief reads a purse after the cure

- Kind: security
- State: fixed
- Test: `api.TestAThiefsKeyReadsNoPurseAfterTheCure`

## How it showed

A thief gave a purse his key with stolen checkpoint keys. After the cure he could not spend it, but still read its balance.

## What caused it

A read asks only whether the purse lists the key. Until home restates the purse, nothing tells his key from its owner's.

## How it was fixed

Every read of such a purse is answered `in_doubt`, and a replayed receipt gives its balance only to a key that signed the original. The wallet says that
the purse is frozen until word comes from home.

## What it cost

A new code in the API. The owner cannot read her purse either, nor learn from it whether it has paid a sale, until cargo from her home arrives.
