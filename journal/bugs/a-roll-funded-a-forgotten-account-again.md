# A roll funded again what a forgotten account had spent abroad

- Kind: lost data
- State: fixed
- Test: `cli.recover_roll.txtar`, `roll.TestWhatForgottenAccountsSpentIsDeductedOnce`

## How it showed

A member was brought in with 100, and paid 60 to another region. Her region was restored from a backup that had none of that, and the roll was run again. She got 100 more, and the treasury was 60 short.

## What caused it

The corrections charge the treasury for an account that is gone. The roll only warned of that, and only until the accounts had been opened again, so neither `fund` nor `approve` said a word.

## How it was fixed

No balance is proposed or approved until the trade with every region is reconciled, and the file says whose each forgotten account was that the treasury has paid for. That sum is taken off her balance.

## What it cost

After a restore, a split holds up the rest of a roll's funding. The ledger cannot tell if the officers both name the wrong member.
