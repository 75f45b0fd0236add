# Grants end with their keys

## The problem

Testers, which were models, showed a dozen ways in which a right outlived the key that gave it. Mandates ended with their key. Allowances ended at a recovery or a suspension, but not at a revocation or a dismissal. A raise of the limit ended only at a recovery. Keys never ended.
Each way to lose a key had its own list.

## What was chosen

One table records the first entitled signer of each allowance, raise and added key. `endGrants` is the only way that any of them ends with a key.
Whether a key may spend, read or cancel is one question, whether it is revoked. The case that escaped it, a last key that was frozen and not revoked, is gone.

Nothing below was measured. The options were attacked on paper, and the chosen ones against a judge that another model wrote from the rules.

| Question | Option | Verdict |
|---|---|---|
| Which allowances end? | All, at any revocation | Simplest, but a shop that retires a phone loses allowances that another key gave. Kept for those with no recorded giver |
| | Those of the lost key | Chosen |
| Which added keys end? | All that the lost key added | Her old phone added her new one, and her tills |
| | Those that the purse's region had not acknowledged when the report came | No new format. But statements travel ahead of control, so the thief's key is acknowledged first |
| | Those that the purse lists | A purse never lists keys that only read |
| | Those added after the last word that the purse had heard | Chosen. The report gains one number |
| How is a key's line followed? | To its start | A thief can make it any length, and an entry's work is bounded |
| | Eight steps, and a longer unseen line of the same root counts as his | Chosen. A recovery's key is a new root, so no report reaches past one |
| The last key is reported | Keep it, and have reads heed the freeze | Every other purse still lists it |
| | Revoke it | Chosen. A purse is then founded on a revoked key, which it never takes, so its money comes home |

## What went wrong on the way

The first version failed the judge when home was restored with the report at sea. The trustees' stop revoked the phone first, so no word listed it, and the purse never repeated its report. It now repeats one after any loss of history at home.

The audit first noted a key's giver after the order had taken effect. The property test of the ledger found an order that the new key had signed first.

## What it costs

- A thief at a purse can now take keys that she added unseen with the key that he revokes. He still forces one visit to the registrars at most.
- The rank is the region's word, and not the member's. A captured region can understate it once for each true revocation that it holds. That costs her the keys which the revoked one added since the purse opened, but never the signer.
- A stop after a restore revokes only the keys that it names. Keys that they added go when the purse's report comes again.
- Each added key keeps 64 bytes, and a few more for each purse. Payments read none of this.
