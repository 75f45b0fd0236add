# Review: the command line, its files and the audit

An independent review, as a hurried treasurer with a spreadsheet, several keys and two terminals, against the built program.

## What was found

Each is fixed, and has a test that was seen to fail first.

- [`audit --settled` took an old statement for a current one](../bugs/audit-said-settled-from-an-old-statement.md).
- [A trustee signed two rival amendments, or wiped out a signature](../bugs/a-trustee-signed-two-rival-amendments.md).
- [Wages paid to a key's name went to the firm that it minded, and `--as ann-treasurer` spent the treasury](../bugs/command-line-guessed-the-account.md).
- [A purse's load and its sending home were booked as expenses](../bugs/journal-misdated-and-misbooked.md).
- Two came of the fixes: [a slow drive was called a silent node](../bugs/backup-waited-for-a-silent-node.md), and
  [a region on hold was said to have been restored](../bugs/balance-hid-a-fence.md).

## What held

- `enrol`, `init found` and `backup restore --whole-region` were killed at some seventy system calls, and run again. All finished,
  but for two foundings killed after their log was written. Those are refused as done already, which is true but could be plainer.
- Ditto marks that swallow a payroll's row are refused, since a memo may have no line break.
- The `clerks` scenario broke no promise (seed 2899398869).
- The tests of the payroll fail with the old reader. Those of the outbox, of accounts and of `internal/sys/durable` catch their planted bugs.
- A search for writes that bypass `internal/sys/durable` found none that a command reports as saved.

No real FAT drive was pulled: that rests on the model in `internal/lab/disktest`. A command that is killed between a rename and its sync,
on a stick that is then pulled before the kernel writes, can still lose both versions. It has reported nothing as saved, and no cure was found.

## The tests that were changed

| Test | Verdict |
|---|---|
| `paying.txtar`, equal payments with ids | Sound. Without ids they cannot be told from a repeat, and `twins.txtar` pins that |
| `accounts.txtar`, `key use` | Stricter: it now demands that no account is guessed |
| The tour's exit 3 | As strict: it demands that very status |
| `outbox_test.go` | As strict: a count became a list |
| `nightly.txtar` | Its wait was for a message of the bookmarks, which are gone. It is no longer certain to restore a sealed volume; `audit`'s `backup_test.go` checks seals |
| `audit`'s `backup_test.go` | Weaker: the forgery after the seal needed no bookmark. It is back |
| The ports of a killed key, a killed restore and a load behind inbound cargo | As strict. The kills above repeat the first two on the real program |

`backup make` had no test of its own limit on silence, and now has `silent_backup.txtar`.

## A second reading, of the recovery copy

The case that had no cure now [leaves a recovery copy](../bugs/a-kill-and-then-a-pull-loses-both-versions.md). It was attacked by reading, and no fault was proved.

- No listing of saved orders, keys, cards or cargo matches a copy, since each goes by how a name ends.
- A copy of a node's secrets goes when retired ones are next deleted. A copy of a member's key file holds the same secret as that file, and stays if a person deletes only the file.
- Two kills can leave two copies, and their numbers do not say which is newer.
- The model of a stick now refuses hard links, as FAT does. That is stricter, and the test of the name itself is unchanged but for the bug that it cites.
