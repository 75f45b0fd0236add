# A basic phone's last payments need the archive

- Kind: crash or hang
- State: fixed
- Test: `api.TestWithTheArchiveOutOfReachABasicPhoneShowsANewPayment`

## How it showed

With [the archive](../archive.md) out of reach, a member who had just been paid asked for her last payments by USSD. She was told that the service was not answering.

## What caused it

The gateway asks for the newest 50 lines, though a screen holds about four. A page of history is whole or refused, and a quiet account's 50 lines reach far back.

## How it was fixed

`…/history` takes `in_reach`. The page then stops short of a volume that is out of reach, and says so. The gateway shows what it got, and adds that older payments cannot be shown now, if the screen has room.

## What it cost

A node that is still fetching its volumes gives a shorter screen too. A page is still whole or refused by default, since the wallet takes a short one for the end.
