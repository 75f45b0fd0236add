# `status --wait` passed before a new drive was seen

- Kind: wrong answer
- State: fixed
- Test: `archive_burnt.txtar`

## How it showed

A tester, which was a model, ran `archive init` on a new drive and `status --wait` straight after. It succeeded with the drive empty, which is the manual's sign to take out the next.

## What caused it

Status gave the node's last look, up to two seconds old. In that the drive was out of reach, and so might have had a copy.

## How it was fixed

A node looks at its directories before it gives its own officers its status. Requests that come together share a look.

## What it cost

A listing of each directory for each such request, and up to 3.5 seconds when one has just hung.
