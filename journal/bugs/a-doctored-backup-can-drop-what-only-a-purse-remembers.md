# A doctored backup could drop a revocation or a freeze that only a purse remembers

- Kind: weak check
- State: fixed
- Test: `audit.TestABackupThatDropsWhatOnlyAPurseRemembersDoesNotVerify`, `audit.TestABackupThatDropsAFreezeThatOnlyAPurseRemembersDoesNotVerify`, `audit.TestABackupWhoseConfirmationWouldLackAForgottenRevocationDoesNotVerify`, `audit.TestTheAuditPassesWhateverATruePurseRemembers`

## How it showed

An independent review found it. Skerry was rolled back, forgot a revocation, and spoke of the purse again. The row in which Holm kept that key's name was taken out of its backup, and the deep audit passed it.

## What caused it

The audit demanded only the names in home's last word. Nor did it check the flags by which a purse remembers a freeze that home has lost.

## How it was fixed

The audit demands every name in every visitor change and credited load. It demands a freeze that was home's last word before a loss of history, and the mark by which
void keys' names are listed as doubted. The archive does not show the order in which the ledger took loads and changes, so it demands only what holds for every order.
It passed the true books of 2,800 random stories of freezes, revocations, late boats, restores, rollbacks and cures.

## What it cost

The audit keeps some 32 bytes for each load and visitor change. Where it cannot be sure that the ledger followed a word, it demands nothing, so that no peer can make true books fail:

- once a peer has 100,000 purses, or the region can open no account, for a purse's words from generations before its first credited load;
- for a freeze that came behind a record which could have halted its stream, unless the purse has a line for each time that it was frozen.
