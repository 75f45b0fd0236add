# The follower hid a failed nightly backup

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`, in `backup_overdue.txtar` and `follower.txtar`

## How it showed

A tester, which was a model, let ten days pass with no nightly backup. `status` called the region healthy.

## What caused it

A follower that kept up was written down as the newest backup every five minutes. Every region has one, so `backup_overdue` could never fire. The manual asks for both kinds.

## How it was fixed

That note is gone. The follower has alarms of its own. `follower.txtar` had pinned the old behaviour, and now demands that `no_backup` stays while there is only a follower.

## What it cost

A region that makes no nightly backup gets the alarm 26 hours after its last node is upgraded. So does a demo that is left running, until `backup make`.
