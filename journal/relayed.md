# An order that another sends

A payer may hand a signed order to a till, which sends it. The API always allowed that, but whoever sent an order was given its receipt, with the payer's balance.

## Why the earlier checks missed it

The leak was written in the threat model as something a till could do, so no test looked for it.

## The mark

| How to keep the balance from the till | |
|---|---|
| Never give a balance with a receipt | Every payment would need a second request to show one |
| Give it only to a request with the payer's pass | A second signature to check on the path of each payment |
| A mark inside what is signed | Chosen. It costs a payment nothing, and the till cannot take it off |

The mark is kind 11 in place of kind 1, so no other order's bytes changed. The ledger takes the two for **the same order**, as it does two
signers or two generations. So a payer may sign both, and send one and hand over the other in either sequence. Had they been two orders under
one id, the sale would still be paid once, but whichever came second would be told `id_conflict`, and a till cannot look that up.

Blanking the field was not enough. Reading each answer that an order can get found three more ways:

- The text of `insufficient_funds` gave the balance.
- A key that has spent its budget for refusals must wait, unless its payment is covered. Waiting uses no id up, so a till could have asked
  again and again until the money came. A relayed payment now waits either way.
- A revoked key is owed the receipt of any order that it signed. A till that held one could add its signature to the order, and then sign an unmarked copy.

The test compares all that a till hears of two payers who differ only in their balances, on each route, so a new field cannot leak unnoticed. One bit is
left, and cannot be hidden: the sale was paid, or it was not.
