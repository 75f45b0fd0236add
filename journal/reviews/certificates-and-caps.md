# Short certificates, repeated removals, joiners' ids and signed caps

An independent review, as an operator on a remote island and a member with a cheap phone.

## Found

- **Short certificates were worse than their bug, and are undone.** A region whose clocks were wiped took orders, but no peer would renew a node for a phone 29 days on.
  In the order of `nohomes.txtar`, the first new node had no living peer that could renew it. [The bug is open again](../bugs/phones-trust-a-stolen-nodes-certificate.md). The Go client's check stays.
- **A wallet skipped a removal** whose loss it learnt of while it checked another. [Fixed](../bugs/wallet-let-a-removed-device-return-after-a-restore.md).
  The test drives the wallet's loop with a stand-in for the account, to fix the order of events. The documents now say that a wallet which is newer than the backup can repeat nothing.
- **Signing to lift a cap silenced the check on lifting a fence,** even if that order was never carried out. [Fixed](../bugs/trustees-lifted-a-fence-without-the-cap-they-had-signed.md).

## Held

- `runbook.txtar` passes with the joining region's id forced to 65,535. By reading: no encoding narrows an id, and nothing in the product needs the charter's regions to be in order of id.
  Two joiners in descending order were not run as nodes.
- By reading: a wallet repeats no refused removal, nor one that an earlier key signed, and a stale charter cannot make `sign` note a cap for a later generation.

## Changed tests

- `client.TestABrowserDoesNotTrustANodesCertificateAMonthAfterItsTheft` is back, and is expected to fail. `home_test.go`, `network_test.go` and `sample_test.go` only followed a signature, and are as they were.
- `sample_test.go` claims free ports in place of 11000. No assertion changed, and a sample was always moved to other ports when unpacked. As strict.
- `disaster.txtar` gained a refusal, and still lifts the second fence and checks the balance. Stricter.
- The pages' restore test gained two stories and lost nothing. "A new key repeats no removal" shows an absence by letting a later removal finish, so it could miss a fault, but cannot fail falsely.
