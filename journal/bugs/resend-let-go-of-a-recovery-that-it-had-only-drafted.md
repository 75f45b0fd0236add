# `resend` let go of a recovery that it had only drafted

- Kind: lost data
- State: fixed
- Test: `follower.txtar`

## How it showed

A model acting as a tester ran `resend` after a restore had forgotten a recovery. `recover --destroyed` then voided the new draft. A second `resend` said that all was done, and the stolen key emptied the account.

## What caused it

`resend` deleted its record as soon as it had written the draft.

## How it was fixed

The record stays until a recovery of that account is submitted. `resend` fails until then, keeps a draft that still counts, and replaces one that does not.

## What it cost

The draft must be submitted from the directory that has the record. A second tester found that a replayed receipt did not end the record there; now it does.
If the restore forgot the account itself, the record must be deleted by hand. `resend` names the file.
