# A box number stopped a roll

- Kind: wrong answer
- State: fixed
- Test: `roll.TestARowIsReadRightlyOrRefusedAsPeopleSaveIt`

## How it showed

A tester, which was a model, had the address "Box 12" before the balance 100.00. The roll was refused, since "Box 12,100.00" might be one amount. 0.4 took it.

## What caused it

The check that rolls took over from payrolls takes any word of three letters for a currency.

## How it was fixed

In a roll's row that is as wide as its header, such a word is a currency only if it is the network's code, an ISO code or a common short name such as "kr".

## What it cost

A bare "12" there is still refused, since it cannot be told from thousands.
