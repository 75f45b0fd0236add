# A hostile review of the threat model, the first of two

An independent review took each claim of [the threat model](../../docs/security.md), and tried to make it false. It was blind to the
second until its list was written. It read code, and a finding counted only once a test showed it. All its tests ran on ledgers in memory, and none on real processes.

## What was found

| Attacker | Finding | State |
|---|---|---|
| A member | She cancelled or recalled the load that repaid her purse's debt, and kept the money | Gone: another review removed that mechanism meanwhile |
| A thief with a phone | [He buried his revocation under others](../bugs/a-thief-buried-his-revocation.md) | Fixed |
| A frozen member | [She hid the freeze from a restore](../bugs/a-frozen-member-hid-the-freeze-from-a-restore.md) | Fixed |
| A thief with a phone | [A restated revocation was not remembered](../bugs/a-restated-revocation-was-not-remembered.md) | Fixed |
| A member | [Her refusal named other people's purses](../bugs/a-refusal-named-other-peoples-purses.md) | Fixed. The second review found it too |
| A thief with a region's keys | [A long purse kept a confirmation from being made](../bugs/a-long-purse-kept-a-confirmation-from-being-made.md) | Fixed, and [a part is open](../bugs/a-theft-from-a-very-long-purse-is-not-worked-out.md). The second review found it too |

## What held, on reading

- **A stranger, a till, a revoked key.** Balances on receipts, with added signatures, copies and passes. Asking twice whether a relayed payment is covered. Statements and names.
- **One registrar, a dismissed officer.** Shared ids, invitations, budgets, recoveries of orphaned purses, and keys that read the treasury.
- **A courier or relay.** Junk under one stolen key, void keys at a relay, receipts, and exports that pass their cancels.
- **Retired keys.** Forgeries that are not vouched for, false outages, a false checkpoint over true records, and a false statement given to a restored region.
- **A captured region.** Control records that name the treasury or nobody, amounts at their limits, and lies in a confirmation.

## Seen, and not tested

Both have since been [shown and fixed](stops-and-fences.md).

- A standing allowance from one treasury to another asks for its high mark less the balance. So a treasurer or a captor of one region can work out
  the balance of another's treasury. The threat model neither grants nor denies that.
- An account that is frozen because its list of revoked keys was too long can be thawed by one registrar, with the stolen key still in it. The command tells the trustees to have it recovered first.

## What was not attacked

Consensus and its transport, the store and its repair, backups, `httpd`, and the wallet beyond what had lately changed.
