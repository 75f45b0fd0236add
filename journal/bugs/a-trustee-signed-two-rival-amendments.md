# With two terminals, a trustee signed two rival amendments, or wiped out a signature

- Kind: wrong answer
- State: fixed
- Test: `cli.two_terminals.txtar`

## How it showed

`sign` was left at its question while the same trustee signed a rival amendment in another terminal. Both were signed, which is how a
charter forks. And if another trustee signed the same file meanwhile, both were told "Signed", but only one signature was there.

## What caused it

The check for a rival and the reading of the file both came before the question, and both files were replaced after it.

## How it was fixed

The note of what a trustee has signed is only ever created, so of two rivals the second finds the first. The draft is locked and read
again after the question, and is signed only if it is as it was shown.

## What it cost

A signer whose file has changed must run `sign` again.
