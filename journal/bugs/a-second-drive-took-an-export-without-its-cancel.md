# A second drive took an export without its cancel

- Kind: wrong answer
- State: fixed
- Test: `api.TestASecondDriveTakesTheCancelsOfItsExportsAgain`, `api.TestARelaysSecondDriveTakesTheCancelsOfItsExportsAgain`

## How it showed

A tester of the clients filled a drive, and loaded the rest on another with `--new`, as the command advised. The second was unloaded first, and a payment that had been cancelled before either sailed was credited.

## What caused it

Control is written first, so the cancel was on the first drive. `--new` left it off the second, though its export was there.

## How it was fixed

`--new` writes a pair's unsettled control again whenever it has exports of that pair to write.

## What it cost

Each such drive must have room for that control. Exports behind more control than one drive holds wait until some of it has arrived.
