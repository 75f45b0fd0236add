# A revocation at a purse exited "busy" though it was applied

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/revoke_abroad`, `cli.TestScripts/run_again_uncopied`

## How it showed

A model acting as a tester found it on real nodes. With home down, `key revoke --region` exited 4, which means that nothing happened, though the purse had dropped the key.

## What caused it

The command sends two orders, and exited with the status of the second.

## How it was fixed

It exits 5 if the purse's order is in doubt, or if that was applied and home is busy or says "not now". The remedy is that of any 5: run it again.

## What it cost

A script that repeated the command only on 4 must do so on 5 too.
