# Operating a network from the shortened manual

The operator's pages and the changelog were cut from 178 KB to 85. The risk was that a needed step or warning had gone with the rest.
So a model that had written none of them ran real nodes as processes on one machine, by the manual and the program's output alone. It then compared the old pages with the new.

## What was tried

| Part | Procedures | Result |
|---|---|---|
| Founding | Two regions by hand, with followers, and a third added later | Worked as written |
| Routine | Backups, a rehearsal, a new disk, node and follower, a spare's swap, renewal, rotation, caps and an archive | Worked, once the new node had the amended charter |
| Waiting regions | `excuse`, `vouch` and `reopen` | Worked as written |
| Losses | A region restored from its follower. A rollback of five nodes that forgot a credited export. A stray machine, a salvage, a suspension and a cure | The audit balanced once each recovery had ended, and the forgotten export was charged once |
| Upgrading | Two regions of 0.3.0, installed, activated and switched | Worked, but for the changelog's first step |

Not tried: ssh, systemd, the package, second devices, real corruption, differing ledgers, a forked charter and the migration. A restore with three lost home directories was followed only as far as the trustees' first draft.

## What was wrong

- The changelog said to renew the certificates before installing, and linked to `renew`, which a node of 0.3.0 answers with "there is no POST /v1/node/certificate". The step now comes after the install.
- It said to put `follower.pub` in the roll before the switch, which does nothing. The region must be amended after it.
- `corrections` takes the operator's own region. The tester named the restored one, and neither the manual nor the error said why that failed. Both now do.
- After a restore, a pair's own cap counts as full. The manual had dropped that reason and left the remedy to step 9, so a payment was still held once `recover` had exited 0.
- The repair of a damaged store needs the backup key, which the trustees keep in other buildings. Its command lacked `--backup-key`, in the old pages too.
- Nothing watches a spare. The manual now says so.

The comparison restored about ten more facts, such as switching off an old machine even if it says that it is fenced. Most other dropped facts are said by the program when they matter, as `recover` does with `--follower-lost` and `--replaces`.
No wrong balance or answer was seen.

## A newcomer

Another model was given only the README and the design page, and asked where three changes belong: a new refusal, an operator's route with its command, and a new reason for imports to yield. It wrote its answers down before it opened any code.
It had the right package each time, the right files for the first and the right prefix for the second, and then opened four to six files for each.
It missed the audit's list of refusals and the lists of routes and commands, and guessed wrongly how spares are heard from. The page now names those.
