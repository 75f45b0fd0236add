# `courier load --new` left an export on a drive without its cancel

- Kind: wrong answer
- State: fixed
- Test: `api.TestALoadOfWhatIsNewPutsACancelBesideAnExportThatIsAboard`

## How it showed

A model acting as a tester cancelled a payment that was already on a ferry's drive, and loaded another drive and then the ferry's with `--new`. The ferry sailed with the export alone, and it was paid. A relay did the same.

## What caused it

Control went again only beside exports that were in no logbook, and not beside those already aboard.

## How it was fixed

It goes beside any file of the pair's exports.

## What it cost

Unsettled control is written to more drives.
