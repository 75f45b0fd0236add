# A long reconciliation made sound books fail the deep audit

- Kind: wrong answer
- State: fixed
- Test: `audit.TestTheDeepAuditFollowsTheLongestReconciliation`

## How it showed

Some thousands of stranded exports came back, and then a full order of credits repaid a debt. The deep audit, and so `backup verify`, said
that nothing signed called for those lines.

## What caused it

The audit holds lines back until it meets their order, and allowed two for each correction. One that repays a debt writes three, and one that
shows a purse's number up to seven.

## How it was fixed

It allows seven.

## What it cost

The audit holds up to 30,000 lines in memory, and not 10,000.
