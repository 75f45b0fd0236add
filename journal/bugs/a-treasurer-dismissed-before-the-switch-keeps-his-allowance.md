# A treasurer who was dismissed before the switch keeps his allowance

- Kind: lost data
- State: fixed
- Test: `ledger.TestTheSwitchEndsTheAllowanceOfATreasurerWhoWasDismissedBeforeIt`

## How it showed

A tester, which was a model, dismissed a treasurer between the activation of level 5 and the switch. After the switch his allowance drew 30,000 from the treasury.

## What caused it

Dismissals end allowances only from the switch, and the switch did not look back.

## How it was fixed

The switch treats as just dismissed each recorded giver of a treasury's allowance who no longer serves.

## What it cost

The treasury's allowances from before activation then end too, as at any dismissal. Otherwise those stay, since their givers are unknown, and the treasurers must review them.
