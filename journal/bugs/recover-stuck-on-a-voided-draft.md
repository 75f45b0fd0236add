# `recover` stuck on a voided draft

- Kind: crash or hang
- State: fixed
- Test: `recover_voided.txtar`

## How it showed

A model acting as a tester found it, in two runs of two. The trustees said `--unaccounted`, and then `--destroyed`. `recover` had them sign the corrections that it had drafted in between, and then exited 6 with `before_restore` at every run.

## What caused it

The second restart voided the draft. Nothing looked at a draft's generation, and only a refusal set one aside.

## How it was fixed

Corrections of an earlier generation are renamed to `.void` before anyone is asked to sign them, and the same run drafts others. Any draft that is answered `before_restore` is set aside too. The tester's script passes unchanged.

## What it cost

Nothing.
