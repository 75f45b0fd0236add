# A forgotten purse kept its keys, if its successor's first load was refused

- Kind: security
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

In one of 110,000 random stories, a restored home forgot a purse and one of its keys. The member loaded a new purse and recalled it at once, so that load came back.
The old purse stayed current, under a key that her home account no longer had.

## What caused it

Home announced a new purse only if it knew of an earlier one. Otherwise it left that to the first load, and a load that is refused retires nothing.

## How it was fixed

A region that has ever lost history announces each purse that it founds.

## What it cost

One more control record for each new purse of such a region's members.
