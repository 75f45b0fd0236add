# A device's first closing counted every earlier day

- Kind: wrong answer
- State: fixed
- Test: `web.TestAFirstClosingLeavesOutTheDaysBeforeYesterday`

## How it showed

A model acting as a tester closed the day on a new device, which counted all that another had closed.

## What caused it

A first closing began with the account.

## How it was fixed

It begins no earlier than the previous day. See [the decision](../closings.md).

## What it cost

Devices do not share closings, so it [still had yesterday's sales](a-second-till-closed-yesterdays-sales.md).
