# Founders that held one amendment under different signatures never met

- Kind: crash or hang
- State: fixed
- Test: `home.TestJoinTakesTheFilesSignaturesForAnAmendmentThatItHolds`

## How it showed

A surviving home has an amendment as its region applied it, and a new home as the office keeps it, perhaps signed by other trustees. The runbook's cure for `restored_apart`, one charter file for all, left them different.

## What caused it

Founders put their amendments in the books, signatures and all, so they must hold the same bytes. `init join` kept whatever a home already had.

## How it was fixed

Where the home and the file have the same amendment, `init join` takes the file's copy.

## What it cost

Nothing.
