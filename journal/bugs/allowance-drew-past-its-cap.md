# After a restore, an allowance drew past its cap

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAnAllowanceKeepsItsCapWheneverTheCorrectionsCome`, `audit.TestARestoreDoesNotBringBackAnAllowanceThatWasReplaced`, `audit.TestAGrantWhoseRefusalWasForgedStillCountsAgainstTheCap`

## How it showed

An allowance with a cap of 30 was used up, and its payer's region was restored. The fence was lifted before the corrections came, and the
allowance drew another 30.

## What caused it

Only the corrections told the payer's region what it had forgotten granting. It also restated the backup's terms, and the purse took those
even if the member had since replaced them.

## How it was fixed

Both regions keep the sum of all that an account has granted, and each request for a top-up carries the purse's. What the payer's region has
forgotten counts against the cap at once. A purse that has heard of later terms treats restated older ones as ended.

An independent review found the same after a theft. A forged refusal gave a grant back to the allowance, and the correction took back the money
but left the room. Every correction that charges for a grant now counts it against the cap.

## What it cost

A top-up request has a new field, and a grant writes one more row at each end. A member whose later terms were forgotten must give the
allowance again.
