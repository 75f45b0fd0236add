# Ids across purses

## The problem

A retry [paid again](bugs/a-retry-from-a-replaced-purse-paid-again.md) once home had replaced the purse, since an id belonged to an account number.

## The options

None was measured. Each was judged by what it leaves open.

| Option | Why not, or why |
|---|---|
| The command line asks the old purse first | Every other client keeps the bug, and a new key may not read the old purse |
| The new purse keeps the old number | A thief's word could then spend the old purse's money, which is what anchors prevent |
| File every purse's receipts under the first | The store's index of ids would have to be rewritten, in closed volumes too |
| Ask each of the address's purses | A thief of home's keys can open 100,000 for one address, and each order would cost as many look-ups |
| Ask at most sixteen | He can then crowd the true one out |
| **A row for each id of a later purse, and else the first purse and at most sixteen more** | Chosen. The cost is bounded, and nothing from level 3 on can be crowded out |

The sixteen serve for the ids that a later purse used before the activation. Only those can be missed, in an address with more purses than that.

Applying an order only asks whether the id is used, which no missing volume can change. The node that must answer then finds the receipt, as for an id of long ago.
The receipt's balance is the old purse's, so it is withheld from a key that may not read that.
