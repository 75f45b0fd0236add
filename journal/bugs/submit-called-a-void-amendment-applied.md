# After a mend, submit called an amendment applied that never was

- Kind: wrong answer
- State: fixed
- Test: `cli.branches.txtar`, `api.TestAnAmendmentThatAMendMadeVoidIsNotSaidToHaveArrived`

## How it showed

A treasurer's dismissal lost its number to another amendment, and the fork was mended. `submit` then said that the region had applied the dismissal. The treasurer went on spending.

## What caused it

A mended charter passes over every earlier amendment without complaint, so that couriers may go on carrying either branch. `submit` took that silence for success.

## How it was fixed

`POST /v1/notices` answers `cannot` unless the amendment is in the region's charter. At first only `submit` checked, and any other client was still told that all was well.

## What it cost

Nothing.
