# A hand-over that was run again confirmed what the follower lacked

- Kind: lost data
- State: fixed
- Test: `cli.TestScripts/run_again_uncopied`, `web.TestAFreezeThatTheFollowerLacksIsNotShownAsDone`

## How it showed

A model acting as a tester found it on real nodes. With the follower away, the second registrar's `account hand-over` exited 5. Run again, it exited 0 with "was already handed to that key". After a fire and a restore from the follower, the old key paid out 100.00.

## What caused it

Only receipts wait for the follower, and that answer came from a read of the registry. The console's pages of a member and of the second registrar did the same. And `key revoke` passed on the refusal of a key that was already gone, which at a purse it took for success.

## How it was fixed

`GET /v1/copied` now says whether the region waits for its follower. If it does and has not been copied, both commands exit 5, and the console warns beside what it read.

`following` could not serve: it is true of a follower that has never had a copy, for which no receipt waits. Making the registry wait would have closed the desk while the follower is away, just when it must still freeze.

No command answers a freeze or a limit from a read. A limit never waits for the follower.

## What it cost

The question is about the whole log. So while the follower is away or two seconds behind, an old hand-over that was copied is also called unconfirmed, and revoking a mistyped key exits 5 and not 3. The page of a frozen or recovered member waits up to two seconds.
