# `recover` never agreed with homes that held a newer amendment

- Kind: crash or hang
- State: fixed
- Test: `recover_newer_homes.txtar`

## How it showed

A model acting as a tester found it. Some homes held an amendment that the backup and the office lacked. Each machine said that the others had been given another charter, however often it was run.

## What caused it

Founders must hold the same amendments. A home keeps those that it has, and the charter went only from the office to the homes.

## How it was fixed

A home with a newer charter puts it in the folder, from which the other machines and the office take it.

## What it cost

Machines that were restored before that home must be run again, and are named.
