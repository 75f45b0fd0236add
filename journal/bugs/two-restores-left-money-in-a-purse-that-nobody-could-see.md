# Two restores left money in a purse that nobody could see

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAPurseThatBothEndsForgotIsListedAndCanBeCalledHome`

## How it showed

A tester of the operator's tools found it. A member's home and the region of her purse were both restored to before her first load. A correction opened the purse again for 33.00 that a third region had paid it.
It had no key, `purse home` was refused as `no_purse`, and the audit listed nothing.

## What caused it

Home learns of a forgotten purse when its load is corrected. Both ends had forgotten the load, so they did not differ.

## How it was fixed

The deep audit lists each purse that has money and has never had a key. Between two regions that have both lost history, a member may call home a purse that home does not know. Home then gives it her keys too.

The purse's region does not simply tell home. A peer's word counts for a stop only where a member has a purse, so a captured one could then have anybody frozen.

## What it cost

She must be told, as the owner of any unclaimed money must: until she calls it home, `balance` there finds no purse of hers. Between two such regions, `purse home` is accepted though there is no purse, and opens an empty one.
