# An independent review of the fixes to restores

It attacked debts to the treasury, spent loads, stops and recalled caps, as a fraud examiner and as a treasurer who follows the runbook. It read the code, and told stories against the ledger.

## Found

- **The fix of a spent load was worse than its bug.** The bug cost a treasury money, and recorded who owed it. The fix let [another region's word](../bugs/a-peers-word-took-money-from-a-home-account.md)
  take a member's money at home, at any later time. With every region honest it took 30 from a member who owed nothing once a third region had confirmed. It is replaced by a correction of the trustees'.
- [A thaw revived a stolen key](../bugs/a-thaw-revived-a-key-that-a-stop-had-spared.md). Fixed.
- [A key that a new purse never had is revived](../bugs/restore-revives-a-key-that-a-new-purse-never-had.md), though a record survives. Fixed, but for [one case](../bugs/restore-revives-a-key-whose-revocation-overtook-a-load.md). The proof that no fix is
  possible holds only where no record survives, and the known issue promised too much.

## What held, by reading

- Every path that credits an account collects its debt in the same entry, so replicas agree across a restart. A repayment takes only the debtor's own balance, once.
  A returned export or refund is the payer's own money, and a refund of a forgery is taken back first.
- A receipt and a till's line are true when written. The repayment follows in a line of its own. A member with nothing, though, gets no line when the debt arises, and no command shows its size.
- A recalled cap only tightens, makes payments wait, and gives way to the trustees' next. A false stop costs a visit to a registrar, and moves no money.

## Changed tests

- `adversary.judgeLine` was wrongly loosened: it had found a real fault. It is restored.
- The excuses for `Stops.Peer` and `Stops.Frozen` in the audit's test of fields are true, and the one for `PayeeHome` is rightly gone. The deep audit does not check which peer a stop is filed under.
- `disaster.correct` also books stops, and demands that none is left. That is stricter.
- `TestTheDeepAuditFollowsTheLongestReconciliation` had shrunk to a third of its lines. It has three for each correction again.
- `.Era` is skipped only where an order cannot be encoded with it, which is sound.
