# Members got second accounts

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestAFilesLateOpeningGivesNobodyASecondAccount`, `cli.TestScripts/one_account`

## How it showed

A model acting as a tester found three ways. A member of a file was opened again singly. A file with her new phone's key opened another account.
A saved opening was sent a month late, after a colleague had run the file with one more row.

## What caused it

An opening's id is a hash of all its members, so any other grouping was a new order. Only the command for files looked at existing accounts, before it signed, and only at their first keys.

## How it was fixed

From level 3 the ledger refuses such an opening as `already_member` if one of its keys has opened an account of the same name. Openings under other ids are as before, so programs keep working.
Both commands now look first. A key that was added to an account of that name stops them with its address. They do not take that account for hers, since anyone can add any key to his own.
A second tester found that the single command then gave a revoked key its old account as if it were usable. It now refuses.

## What it cost

One lookup for each member who is opened. The ledger compares names exactly, so two openings that are in flight together and spell her differently both pass.
