# Files that people save

Tried as a clerk would, the command line paid a payroll twice, dropped a trustee for a capital letter, and signed a charter with five nodes at `0.0.0.0`. The ledger's sums were right throughout.
Each was a sample of a kind, so each kind now has one reader or one check.

## Running a file again

| Option | Why, or why not |
|---|---|
| An id from the file's bytes | What `account open` had. One more row, or saving it again, makes it a new file |
| A note of paid files on the clerk's machine | Another clerk, or a new laptop, knows nothing |
| **Ask the ledger, row by row** | Chosen. It needs no new state, and works for what was paid before the upgrade |

It costs a request for each 1,000 lines of history, and a payroll can no longer be queued while the region is down, except with `--again`.
Two runs at once of the same rows take one id. Two different files with a row in common, sent in the same moment from two machines, are not caught: only a rule in the ledger could do that.
What is hard is week 2's wages, with one allowance whose memo never changes. Each earlier payroll is compared as a whole:

| It is another period's if | Result |
|---|---|
| Never | Tried twice. It refuses an ordinary week's file, whose memos plainly say which week it is |
| Any memo is new | Paid a row twice when the only other row had been replaced |
| As many memos have a new month or number as are unchanged | Paid a row twice when an invoice's number, or one of two months, was corrected |
| **As many name a new period as are unchanged, and no unchanged one names a period** | Chosen. A period is a month, a numbered week or quarter, or a date |

This was [later replaced by a question](similar-rows.md). The cost that remains: correct the period in every dated row of a paid file, and it is next period's file to the letter. Its undated rows are listed, and paid again with the rest.
`--period` goes into the memo, so next month's wages are other rows, and the payee sees which month. It is in brackets, since as plain words it hid the rows from a second run that left the flag out.

## A deadline by default

A deadline is part of what is signed, so a retry under `--id` must find the same one. A period from now cannot be found again. The end of the next hour can, from the receipt's time.

## Passphrases

`key new` cannot know a key's role: a file is renamed on its way to the roll. So every key that it makes has a passphrase unless that is declined. The secret is an age file within the
JSON, beside the public key, so that choosing among keys asks for nothing. A member's key from `enrol` has none, like her phone's.

## Rolls and founding

A file in the roll is judged by its content as well as its name, since mail adds `.txt`. Refusing every unknown file was rejected: secretaries keep notes and drafts there. Those are named instead.
The checks on addresses are the drafter's and not the charter's, which must go on accepting whatever has been signed.
A mailed document is put back to the bytes that were signed, and only then verified. Lines that a mail program has wrapped are not joined, and the error says to attach the file.

## Statements

hledger works out a balance assignment before it looks at the books, so a second import booked the opening balance twice. No one file serves both for reading alone and for importing: hence `--no-opening`.

## Disks

The runbook's steps for LUKS and a TPM have not been run on a machine. The program does not check for encryption, since a hypervisor's or a drive's own cannot be seen from inside.
