# Under a full cap, honest payments were refused after two days

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestHoweverManyExportsWaitUnderACapNoneIsRefused`

## How it showed

The runbook says that imports over a cap wait for the trustees. On a live link, the 65,537th was refused for good as overflow, and so was each one after it.

## What caused it

Waiting runs were limited to 65,536, and every slice begins a run. Merging neighbours would not have been enough, since small payments that fit part the large ones that wait.

## How it was fixed

The limit is gone. A run costs one row, as the refusal did, and the source's budget bounds both.

## What it cost

A sweep through what waits is no longer at most 256 entries. Each entry is as short as before.
