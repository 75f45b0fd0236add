# `resend` raised a limit that a registrar had lowered under `--id`

- Kind: security
- State: fixed
- Test: `outbox.TestOrdersAreResentInTheTurnOfTheirSavingButOfOneSettingTheNewestFirst`, `later_orders.txtar`

## How it showed

A model acting as a tester left a limit of 500 with no answer, and then one of 5 under `--id`. `resend` applied 5 and then 500.

## What caused it

A registrar may not ask whether an id is a retry, so the saved raise stayed until the lowering's receipt. And saved orders were sent in the order of their ids.

## How it was fixed

They are sent in the order of their files' dates. An order that cannot be shown to be a retry ends the saved ones that it supersedes, unless they protect more.

## What it cost

A registrar's true retry of a lowering or a freeze dropped her later order that had no answer, which was [a bug of its own](a-registrars-retry-dropped-her-saved-lowering.md).
