# On a phone, Paid was above the screen

- Kind: wrong answer
- State: fixed
- Test: `web.TestPaidComesIntoViewOnAPhoneThatWasScrolledToItsScanner`

## How it showed

A model acting as a tester scanned a buyer's code with 16 sales listed. Paid appeared 555 pixels above the screen.

## What caused it

The page stayed where the scanner had been.

## How it was fixed

A sale's first payment scrolls its verdict into view.

## What it cost

Nothing.
