# An officer's key could be the follower's

- Kind: security
- State: fixed
- Test: `api.TestAFollowersKeyCanOnlyFollowAndOnlyWhileAnOperatorAllowsIt`

## How it showed

`backup allow` took the operator's own key. Whoever then stole the sixth machine could fetch the whole ledger in the clear.

## What caused it

Nothing compared the key with the charter.

## How it was fixed

A node refuses a grant to a key that holds any office.

## What it cost

Nothing.
