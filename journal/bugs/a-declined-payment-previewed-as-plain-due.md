# A declined payment previewed as plain "Due"

- Kind: wrong answer
- State: fixed
- Test: `web.TestAPreviewOnAPhoneKeepsNamesWholeAndSaysWhatWasDeclined`

## How it showed

A model acting as a tester typed again a payment that a second officer had declined. Nothing said so. On a phone, the table also broke names every few letters.

## What caused it

A plan reads only the proposals that wait. The table inherited `overflow-wrap: anywhere`.

## How it was fixed

The preview names any proposal of the last seven days in which the same payment was declined. The table scrolls, and keeps words whole.

## What it cost

Each preview first reads the week's proposals.
