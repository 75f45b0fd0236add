# A forgotten payment abroad is paid again if it is signed afresh under its old id

- Kind: lost data
- State: open
- Test: `audit.TestAForgottenExportIsNotPaidAgainUnderItsOldID`

## How it showed

The manual admitted it, and the test shows it. A restore forgets a payment that another region has credited. A program signs the same order for the new generation, and the payee has it twice.

## What caused it

An export does not carry its order's id, so the correction cannot tell the restored books that the id is used.

## What was tried

The old signature is refused for ever, and the command line and the Go client sign no id afresh that may have been forgotten. A till's sale that is paid twice goes back, since its export names the sale. To name every order so would change the export's format, and has not been built.

On paper, to hold exports until the corrections are booked is not enough: the test signs afresh after them. A fix needs that wait, and also a hash of the id in each export, confirmation and correction.
To refuse any payment like a corrected one would refuse next week's rent too.

## Known issue

A program must keep the generation with each id, and never sign that id for a later one.
