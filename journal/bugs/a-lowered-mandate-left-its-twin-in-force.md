# A lowered mandate left its twin in force

- Kind: lost data
- State: fixed
- Test: `mandates.txtar`, `collection.TestMandatesThatDifferOnlyInSpellingCountAsOne`, `web.TestNewTermsReplaceAMandateHoweverItsNameIsTyped`

## How it showed

A tester, which was a model, gave a mandate of 50 for "båtplass", and lowered it to 20 with the name pasted, its å in two code points. The payee collected 70.

## What caused it

The ledger compares names byte for byte, and clients folded only case and spaces.

## How it was fixed

Clients sign a new name in NFC. The command and the wallet first look for her mandate of that name in any spelling, and sign that one's. `mandate give` and `mandate end` end any further twin.
A collection reads every spelling, and takes a payer's twins for one mandate, with the terms that she gave last.

The ledger was not made to compare plain forms, since its answers would then depend on each build's Unicode tables.

## What it cost

`mandate give` and `mandate end` read before they sign. Twins that were given earlier are still two mandates to a payee who signs his own orders, until she ends one. Her list shows both.
