# A member's purses multiplied his budget

- Kind: security
- State: fixed
- Test: `node.TestAllOfAMembersPursesSendAbroadNoMoreThanOneAccountCan`

## How it showed

By calculation, one member with a purse in each of 39 regions could have them all pay into one, and write some 500 GB there in a week.

## What caused it

Each purse had a whole budget where it was, and the region that imports charges no account.

## How it was fixed

What a purse sends abroad is charged as many times as there are other regions, so all of a member's purses together send what one account can.

## What it cost

A purse's budget for payments to other regions is a 39th of an account's. Its local payments are as before.
