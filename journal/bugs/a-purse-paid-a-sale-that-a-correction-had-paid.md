# A purse paid a sale that a correction had already paid

- Kind: wrong answer
- State: fixed
- Test: `audit.TestASaleThatACorrectionPaidIsNotPaidAgainByAPurse`

## How it showed

In an independent review. The trader's region was restored and forgot home's payment, which a correction then made good. The buyer's purse could pay the same code again.

## What caused it

A correction did not say which sale it was for.

## How it was fixed

Confirmations and corrections carry the export's sale, and a credit to the payee notes it as an import does. [The other order of events](a-correction-pays-a-sale-that-a-purse-has-paid.md) needed more.

## What it cost

A field in a confirmation's entries, in a correction and in its row.
