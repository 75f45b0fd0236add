# Phones that were copied from contacts stopped a roll

- Kind: wrong answer
- State: fixed
- Test: `roll.TestARowIsReadRightlyOrRefusedAsPeopleSaveIt`, `plain.TestTextIsTheSameFromAnyKeyboardOrClipboard`

## How it showed

A tester, which was a model, pasted phones that came wrapped in invisible marks of direction. Each was refused, and a spreadsheet showed nothing to delete.

## What caused it

A cell lost only its spaces.

## How it was fixed

Every cell of every file loses such marks. The joiners that spell Persian words stay, and so does the mark that shows text backwards, so that a sum which has it is refused.

## What it cost

A name or a memo from a file keeps no marks of direction.
