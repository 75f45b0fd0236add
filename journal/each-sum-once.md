# Each sum once

## The problem

The wallet's first screen laid three things side by side: home's balance, home's pending exports, and each purse's last balance. Each was true when it was read.
Together they were not. A purse that was sent home in a split was nowhere. A purse that was recalled, with its island out of the phone's reach, was both at home and in the purse.

Listing the states of one transfer gave four more of the kind. A load that had arrived, before home had heard, was both on its way and in the purse. One that home knew to have arrived
was nowhere if the phone could not reach the island, which is the usual case before a trip. A traveller's stale home balance had both faults in mirror image.

## Options

| Option | Of the six cases | Why not |
|---|---|---|
| Also list the purses' pending exports | Mends one, and adds a seventh: a homecoming that home has credited and the purse still has as pending | |
| Show no balance that is not live | Mends two, and hides a traveller's money just when she wants to see it | |
| Compare the islands' times | Cannot say whether a load that left at 9:00 is in a balance read at 12:00 | A boat takes weeks |
| Running totals for each purse in both ledgers | All | New rows and a new level for what is only a display, and nothing for purses that exist already |
| Match export ids in the two histories | All | Chosen |

These were compared by reasoning. Only the last was built.

## The design

An export has one id at both ends. The device keeps, for each account, its last 100 transfers to or from the member's other accounts (`wallet/moves.js`). For each, the end with the later word
decides (`wallet/whereabouts.js`). An account with no purse keeps nothing and asks nothing more, so a plain scan costs what it did.

Times are only a guard. A transfer that one end lacks may have been forgotten by a restore, or belong to an earlier purse, so it counts only if it is about as new as that end's reading.

## Wrong guesses

- Subtracting a homecoming from the purse's last balance leaves a remainder if another device spent there meanwhile. A purse goes home whole, so the remainder is dropped, unless it is exactly the sum of later loads.
- The first draft stamped each transfer with the device's own clock. A wallet from the release before has a purse's balance and no list of transfers, so it would have added every old load again: 25.00 would have read 65.00. The upgrade test holds that case.
- A load and a payment to the other island's treasury have the same line. Only the export itself tells them apart.

## What is left

Spending by another device, on an island that is out of reach, cannot be known. The row says as of when it speaks.
