# A plain phone said "already paid" of money that came back

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestMoneyThatCameBackIsNotCalledPaid`

## How it showed

A model acting as a tester paid the code of a shop on another island, and cancelled the payment. The same code then got "You have already paid that code".

## What caused it

The gateway read only the order's receipt, which does not change when an export comes back. The menu's "Sent" and the warning "JUST PAID" had the same fault.

## How it was fixed

All three now ask what became of the export. A code that the shop has refunded in full says so, by the meaning that the region gives each line. As in the wallet, the account does not pay that code again: the screen says to ask for a new one.

## What it cost

Two more reads for each screen, for an hour after a payment to another region.
