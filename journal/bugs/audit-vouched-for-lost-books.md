# The audit and the console vouched for books that a restore had lost

- Kind: wrong answer
- State: fixed
- Test: `cli.audit_after_restart.txtar`, `web.TestTheConsoleDoesNotVouchForTheSupplyBehindAFence`

## How it showed
A region paid 30.00 abroad and was restored from an earlier backup, so the 30.00 was held twice. `audit`, asking only the other region, exited 0.
The restored region's console said "Every unit issued is accounted for".

## What caused it
A statement was stale only if another statement contradicted it. All those from before the restore agreed with each other. The command knew of a
fence only where it had asked, and left `exact` true in its JSON. The console did not look.

## How it was fixed
A statement from before a restart that the charter records is stale. So is that of a region which says that it is fenced: the command and the
console's route now mark it in the report itself, so the text, the JSON and the exit status agree. A region whose status cannot be read counts as not reached.

## What it cost
Nothing. An auditor who has neither the amendment nor an answer from the restored region still cannot know of the restore, and is told which regions were not heard.
