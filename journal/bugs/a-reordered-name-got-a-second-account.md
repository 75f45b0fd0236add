# A recovered member got a second account if a file turned her name round

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/desk`

## How it showed

A model acting as a tester gave the lead. The file has her new key, and "Berg, Magnus" for "Magnus Berg".

## What caused it

Anyone can add any key to his account, so a later key counts only under the member's own name. Names were compared in order.

## How it was fixed

They are compared as a search compares them: in any order, and without accents or punctuation. A name with other words still counts as another's.

## What it cost

Nothing.
