# `recover` kept a draft that lacked a waiver or a cap

- Kind: lost data
- State: fixed
- Test: `recover_inputs.txtar`, `recover_new_homes.txtar`

## How it showed

A model acting as a tester found it. `--waive`, given once the case had been listed, did nothing, and a trader paid a sale back twice. `--cap holm=10`, given before the trustees signed, did nothing, and 500.00 came in.

## What caused it

The flags were read only by the run that wrote a draft. The same was true of the other rulings, and of a corrected `--replaces`.

## How it was fixed

Every draft is compared with the run's inputs before it is offered or submitted, and refused by name if it lacks one. After the reopening, `--cap` is compared with the cap in force. A machine refuses the flags that only the office can obey. See [the decision](../recover-from-its-inputs.md).

## What it cost

The operator deletes the draft herself. The folder has one more small file for each draft with rulings.
