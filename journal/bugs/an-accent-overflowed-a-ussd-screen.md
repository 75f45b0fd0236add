# An accent overflowed a USSD screen

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestEveryScreenFitsOneMessageWhateverTheName`, `ussd.TestTheLongestOutcomePushesNoChoiceOffTheMenu`

## How it showed

A model acting as a tester paid Seán Ó Dúill. For an hour the menu took more than the 160 octets of one message.

## What caused it

Screens were counted in letters, and only the list of payments was counted at all. One letter outside GSM's alphabet leaves room for 80, not 182.

## How it was fixed

Every screen passes through one function. One of over 80 letters is written in GSM's alphabet, and if it is still too long, its longest line is cut.

## What it cost

On a long screen, a name in another script shows as question marks.
