# A second tab replaced the PIN without knowing it

- Kind: security
- State: fixed
- Test: `web.TestATabThatIsStillSettingUpCannotReplaceAPIN`

## How it showed

A thief chose *I have forgotten the PIN*, which puts the key aside, and went back to the key in a second tab. In the first he chose *I have a wallet on another device*, and was asked to choose a PIN.
It became the PIN of the member's key. He needed no script.

## What caused it

The first tab still took the device for new, and was given whichever key the device held. Only the screen that changes a PIN asked for the old one.

## How it was fixed

The one function that sets a PIN asks for the present one.

## What it cost

Nothing.
