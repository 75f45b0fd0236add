# A feed outlasts the suspension of its key

- Kind: security
- State: fixed
- Test: `api.TestASuspensionEndsTheFeedsOfTheKeysThatItTakes`

## How it showed

A tester, which was a model, followed the treasury with a treasurer's key and a reading key, and suspended the treasurer. Both feeds stayed open until the next line.

## What caused it

Watches were judged again only at a line, an amendment or a fence.

## How it was fixed

They are judged at a change of suspensions too.

## What it cost

Nothing.
