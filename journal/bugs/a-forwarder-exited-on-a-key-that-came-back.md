# A forwarder exited on a key that came back

- Kind: crash or hang
- State: fixed
- Test: `api.TestAPurseThatMayHaveForgottenARevocationIsShownToNobody`

## How it showed

A tester, which was a model, forwarded a purse's lines with a key that a restore of the purse's region then forgot. The forwarder exited, though home restated the key by the next link.

## What caused it

The key was judged before the doubt, so the answer was `forbidden`. The command also took `in_doubt` for a sign that the purse had been replaced.

## How it was fixed

A purse in doubt tells every key `in_doubt`, and the command waits that out.

## What it cost

Any key can learn that a purse is in doubt. The forwarder of a revoked key exits only once the doubt has ended.
