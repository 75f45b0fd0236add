# An export that had room under a cap waited for minutes in a flood

- Kind: load
- State: fixed
- Test: `ledger.TestAnExportThatFitsIsFoundInAFewEntriesBehindThousandsThatDoNot`

## How it showed
`drill flood --hostile --seed 318441410330`, at a61b33c, broke the promise `attacks`: an export that had room, behind 60,000 that had none, was not credited in two minutes.

## What caused it
One entry of the log read 256 waiting runs, whether it admitted them or only passed them over. So that sweep took 235 entries, one after another, and each waited its turn behind the flood.

## How it was fixed
An entry still decides 256 runs at most, but may pass over 4,096. The same sweep takes 15 entries.

## What it cost
Such an entry reads some 150 KiB of rows, well within the bound on any entry's work. A new cap still judges every run, 256 at a time.
