# A replaced authority came back, if it was written differently

- Kind: security
- State: fixed
- Test: `charter.TestARetiredAuthorityNeverReturnsHoweverItIsWritten`, `charter.TestARetiredAuthorityIsNotKeptAliveInABlockThatClientsPassOver`

## How it showed

In an independent review. An amendment brought back a stolen authority with one more line end, behind a new authority in the same file, or in another certificate of the same key. Signers are shown only the file's hash.

## What caused it

The rule that an authority never returns compared whole files.

## How it was fixed

It also compares the keys of all the certificates in them. A key that is still trusted may stay, so a replacement can overlap and a certificate can be renewed.
Only the blocks that clients read count, or a key could be kept in another kind until it was wanted.

## What it cost

Trustees who have dropped the old authority cannot add it again for an overlap that they forgot.
