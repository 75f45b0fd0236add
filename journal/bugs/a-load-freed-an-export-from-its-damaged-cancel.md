# The destination's load freed an export from its damaged cancel

- Kind: wrong answer
- State: fixed
- Test: `api.TestTheDestinationsLoadFreesNoExportWhoseCancelIsLost`

## How it showed

A tester of boats and relays found it on real processes. An unload held an export back because its cancel was damaged. The load that follows at every call cleared the damaged file away, and the next unload paid the export.
A file of control that was cut to nothing held nothing back at all. No money was lost or doubled.

## What caused it

The damaged file was all that told an unload to wait, and a load removed any file with nothing sound and needed in it.

## How it was fixed

The destination leaves damaged control in place while its pair has exports on the drive. An empty file counts as damaged.

## What it cost

Availability: those exports wait until the control is loaded again or acknowledged. No format changed.
