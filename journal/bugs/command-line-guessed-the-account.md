# The command line picked the wrong account

- Kind: wrong answer
- State: fixed
- Test: `cli.whose_account.txtar`

## How it showed

A new key took for its own the account of a stranger who had listed it, and money sent to the key's name reached him. With
`--region`, a key spent a firm's purse, or the treasury, that nobody had named.

## What caused it

If a region listed just one account for a key, that was used and remembered. But anyone may add any key to their own account.

## How it was fixed

A key's account is recorded only by the command that gives it one, or by `key use ADDRESS`. With `--region` a key uses the purse
whose home is its own account, and any other must be named. A treasury needs `--account`, or `--as` with a key that is
called `treasurer` or `REGION-treasurer`.

An independent review found two more guesses. A key that `key add` had given the use of a firm's account kept it after `account open`
gave it its own, so wages paid to the key's name went to the firm. Such a key now stands for neither until `key use` chooses. And any
name with "treasurer" in it named the treasury, though `ann-treasurer` may be the one key that Ann has.

## What it cost

`balance --region` no longer binds a key: its holder runs `key use` once. Each command at a purse makes one more read.
