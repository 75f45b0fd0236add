# An independent review of the wallet and the till

## What was found

- [A second device, or a till, was offered a namesake's account.](../bugs/new-device-took-a-namesakes-account.md) Fixed.
- ["Already paid" was said of money that was on its way or had come back.](../bugs/returned-payment-was-called-paid.md) Fixed.
- [A tab denied a payment that its duplicate had made.](../bugs/tab-denied-its-duplicates-payment.md) Fixed.
- [False headers stayed in the cache.](../bugs/false-headers-stayed-in-the-cache.md) Fixed.
- [A till took an earlier correction for its sale's.](../bugs/till-took-an-earlier-correction-for-its-sales.md) Fixed. It could also have failed a test on a slow machine.
- [Two devices that press together](../bugs/home-and-purse-pay-in-the-same-moment.md) pay from home and from a purse. Open, and now with a test.
- A test that ran across midnight would have seen a till's day end. The tests' browser now lives where it is noon.

## What held

These were attacked by reading, and no test was added.

- **A refund across a restore.** A charter that is stale, or that changes during the read, leads only to an order that is turned away or to a second read.
- **Keys.** Every write of a holder goes through one transaction that keeps the former ones.
- **An abandoned order.** No path was found that sends one from another screen.
- **A correction** never makes the till say "Paid". It only withholds "Waiting for payment".
- **"Undone by a restore"** needs a read that is up to date, so a node that lags cannot cause it.
- **The half second** for which a form waits on the other account bounds a wait, and decides nothing: silence brings the warning.

[The false copy of the charter](../bugs/false-charter-stays-on-the-phone.md) stays open. The copy also holds the currency, so a check of the regions' numbers alone would not be enough.

## Tests

| Changed test | Verdict |
|---|---|
| `TestASaleIsPaidOnceByTwoDevicesAfterARefusal` | Stricter. It demands the true answer in place of a doubt, and still presses Pay again and reads the balance |
| `TestAPhoneThatOnlyAsksDoesNotTakeAnotherDevicesRefusalForItsOwn` | Stricter, and seen to fail when the screen does not ask who paid |
| `TestAShopThatChargesAgainForAnUnconfirmedPaymentMeetsAWarning` | Seen to fail without the warning |
| `TestATabLeftOpenOnARemovedKeyDoesNotThrowAwayTheNextOne` | Seen to fail when the older tab puts aside whatever key is there |
| `wiretap.upgrade` | As strict. It gives the changed pages their digests, as a release would |
| `enrolAt` | Sound. It skips the box's quiet second, which `TestATapOnOneSpotEnrolsNobody` goes through |
| `anotherDevice` | As strict. It uses the member's own world |
| `TestATillSaysPaidOnlyOnTheRegionsAnswer`, removed | A till no longer sends a buyer's order. That it says "Paid" only for a line of its history is guarded by `TestASaleSurvivesTheLeaderKilledMidPayment` and `TestNeitherMoneyInFlightNorTooLittleIsShownAsPaid` |

## A second reading, of this review's own fixes

Another reader attacked the five fixes by reading, and proved no fault. The tests that they changed are as strict: each types the address that a device now
asks for, refuses the order and not whichever request comes first, or adds a clock that lags.

A new device ignores the check characters of the address that is typed. A slip in the number could therefore offer a stranger's account, though only if that very
account had added the device's key.
