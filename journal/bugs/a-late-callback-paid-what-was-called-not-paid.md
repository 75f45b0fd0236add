# A late USSD callback paid what was called not paid

- Kind: lost data
- State: fixed
- Test: `ussd.TestASessionThatEndedUnpaidIsNotPaidByItsReplay`, `ussd.TestAnyNewSessionStopsALateYes`, `ussd.TestAnyNewSessionStopsARepeatedYesThatWasInDoubt`, `ussd.TestAShortCutDoesNotHideADoubt`

## How it showed

A model acting as a tester was told "Not paid", paid again, and paid someone else. A repeat of the first session's callbacks then paid the first payee twice.
A late or repeated yes also paid after a new session that began with `PIN*3` had shown no payment.

## What caused it

The gateway remembered only its last offer and payment, so an older session looked new. Only some screens withdrew an offer or called off an order in doubt.

## How it was fixed

A phone's file [lists its sessions](../ussd-sessions.md). Only the newest can pay, it gets one offer, and its last screen ends that. Every screen behind the PIN first settles another session's doubt.

## What it cost

Up to 100 kB for each phone, and a write before the PIN is asked for. A session older than the last 1,000, or from before the upgrade and not the last to accept an offer, is known only if the ledger has its order.
