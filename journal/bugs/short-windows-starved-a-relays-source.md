# Short windows starved one of a relay's sources

- Kind: crash or hang
- State: fixed
- Test: `courier.TestARelaysSourcesTakeTurnsAcrossCallsThatAreShorterThanAParcel`, `courier.TestAParcelThatNeverArrivesDoesNotKeepItsTurn`

## How it showed

A model acting as a tester gave a relay 16,000 payments from each of two sources, and windows of 6 s at 128 kbit/s. After ten it had delivered 9,230 of the first source's and none of the second's.

## What caused it

Each call began its turns afresh, with the lowest region. That one's parcel was then cut off, and replaced what had come of the other's.
The turns among destinations, and between control and exports, were forgotten in the same way.

## How it was fixed

All those turns are one rota, which the next call takes up [at the first parcel that did not arrive](../relay-rules.md#turns-in-short-calls).

That fix brought a bug, which another model acting as a tester found. A held parcel was longer than a window, and the destination was switched off between windows, so it lost the parcel's beginning.
The parcel was then first in every call, and only one of the relay's own six payments crossed. Now a parcel of which the peer has kept nothing gets its turn back only once.

## What it cost

A small copy of the rota for each parcel in flight. A new leader or a restart begins afresh, and draws its first turns by lot.
A parcel that is longer than every window never reaches a peer that is switched off between them, and takes up to two windows at each of its turns.
