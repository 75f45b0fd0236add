# The phone that sent a sale from home could not pay it after the money came back

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePhoneThatSentASaleFromHomePaysItOnceFromItsPurseAfterTheMoneyCameBack`

## How it showed

A tester of the clients found it in Chromium. The purse had the money and the till was waiting, but each scan showed only "Returned". Another device could pay.

## What caused it

The device took its own order as standing for good, without asking what had become of the export.

## How it was fixed

A scan asks home's ledger, and never the device's memory. If the money has come back, the purse may pay despite that one order, with all the usual checks.
Home's id for the sale is used, so with no purse the screen is still "Returned", and the till must show a new code.

## What it cost

Two more reads when a code that was sent from home is scanned again, and a wait of some seconds if home is silent. That phone's purse cannot pay the code until home answers.
