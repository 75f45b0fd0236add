# Review: caps after a restore, cures, and three doubts

An independent review, as a treasurer on a bad day, of the fixes from [an earlier review](amendments-caps-sales.md), of the longer sweep, and of the hostile drill's links.

## Found

- **A full cap was overfull.** Its inflow was put above the cap by all that was pending. `status` then showed a breach, and if those exports came back, new trade made no room. [Fixed](../bugs/a-cap-was-filled-again-after-a-restore.md).
- **A replaced authority could still return**, if it had been kept in a block that clients pass over. [Fixed](../bugs/a-replaced-authority-returned.md).
- The three doubts were all bugs. [Refunds by index](../bugs/two-payments-with-one-index-shared-their-refunds.md) and [an authority that is no certificate](../bugs/an-authority-that-was-no-certificate-was-signed.md) are fixed.
  [Another route to the charter's hash](../bugs/a-backup-brought-another-past-of-the-charter.md) is refused, [since a later review even before a mend](../bugs/a-mend-excuses-any-earlier-route.md).

## Held, by reading alone

- No import is stuck for good. A new cap is taken behind the fence or after it, and what waits can be cancelled.
- A second amendment for one fence fills the caps again. That is right, since the region may have been rolled back to behind its fence, and the runbook now says so.
- The simulation, the adversary and the deep audit bound the inflow only from above, and no restore drill sets a cap.
- A restart with all five keys or none still lets a cure replace a dead node, and lets two branches be evened.

## Changed tests

- `audit.TestACapThatIsTakenBackMakesNoNewRoom` is stricter: it allows less in, and still fixes the room exactly.
- The two tests whose cures now change five keys assert what they did.
- `ledger.TestOnePeersLongSweepDoesNotHoldUpAnothersWaitingExports` still fails if peers are not taken in turn. The new test of the sweep fails with the old step, and a sweep in one entry is still caught.
- `drill.TestFloodKeepsEveryPromiseUnderEveryAttack` fails with the old, short answer. With the new one it passed nine times in nine on an overloaded machine, three of them on two cores, where no export waited over 0.2 s.
  It awaits the honest export, with the same two minutes' patience as every other attack.
