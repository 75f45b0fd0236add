# A thaw gave an account back to the key that a forgotten recovery had replaced

- Kind: lost data
- State: fixed
- Test: `audit.TestAThawDoesNotReviveTheKeyThatAForgottenRecoveryReplaced`

## How it showed

Ada's only phone was stolen, and registrars recovered her account. A restore forgot that, and a stop froze the account. A registrar
thawed it, and the stolen phone spent her money.

## What caused it

A stop never takes the last key, and freezes instead. Its line reads the same as that of a plain freeze, so nothing told the registrar that the key was a thief's.

## How it was fixed

Such an account cannot be thawed until it has been recovered. The refusal is `recover_first`.

## What it cost

A flag in the account's row. A member whom a captured region has stopped falsely needs a recovery too, and not only a thaw.
