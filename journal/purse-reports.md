# A purse reports home

## The problem

Words about keys went one way, from home to a purse. Four open bugs followed:
a replaced purse [forgot a revocation](bugs/a-replaced-purse-forgets-a-revocation.md), a purse [did not know that a key is confined](bugs/a-purse-does-not-know-that-a-key-is-confined.md),
it [missed a recovery](bugs/a-purse-misses-a-recovery-if-a-registrar-retires.md) and could not say so, and a newer key [could not read the old one](bugs/a-newer-key-cannot-read-a-replaced-purse.md).
And a traveller in a split could not remove a stolen phone with her wallet at all.

## What was chosen

[The ledger's comment](../internal/ledger/doc.go) has the rules.

- A purse sends home the member's own signed revocation, and bars the key from all her purses in that region until home declines.
- Home obeys even a signer that it has since revoked, if the reported key was hers by then. Otherwise whoever reached home first would win, and in a split that is the thief.
  If no key would be left, it freezes the account for a recovery. A recovery's key is newer than any signer, so that happens once.
- Words mark confined keys, and `add_key` can confine from the start.
- A purse with no key says so, and home founds another. The old one's money comes home, as any retired purse's does.
- The wallet removes a key at home, or at a purse if home is silent for a second. It then does so at each of her other accounts that it reaches.

## What else was weighed

| Option | Verdict |
|---|---|
| Bar for ever, with no answer from home | A thief of home's checkpoint keys founds a purse, and there bars her key for good |
| Bar until home's next cure | A cure and a new purse, while the report is at sea, bring the stolen key back |
| Carry declines in every word | Home must keep them for each key, and two formats grow. A record of its own does, if the purse reports once more when a word has overtaken it |
| An answer when home obeys | Needless: its next word names the key as revoked |
| Repeat every report at each new generation, in steps | It needs a cursor, and repeats all that were obeyed. Each generation already restates every purse, so a purse repeats only what that word still lists |
| Freeze whenever the signer has been revoked | Simpler, but it punishes a member who retires a phone in a split |
| Let a newer key read an old purse only by a chain of signed links | It keeps the thief of checkpoint keys from reading. But there is no chain after a restore, after a registrar has retired, or for any purse that is replaced already. Not built |

## What went wrong on the way

The first version barred a key after a cure, whoever had signed. `audit.TestAThiefCannotBarAMemberFromAPurseThatSheHasYetToLoad` failed: the report was lost with the generation, home knew of no purse to restate, and her first load came back.
A report from before a cure now bars only if home's new keys list its signer, or name it as revoked.

The command line revokes at the purse and then at home. With a link up, the report can get there first, and home's "no such key" then looked like a failure.

## The judge

Another model wrote `audit.TestAKeyRevokedAtAPurseSpendsNowhereAndNoFalseReportCostsAKey` from the rules alone. Any key revokes any other, at home and at two purses, among slow cargo, forged reports, cures and restores.
The planted bug `report-by-any-signer` fails 23 of its 90 stories. It misses `report-bars-nothing`, which needs a purse to be replaced while a report is at sea, and has a test of its own.

## What it costs

- A phone's thief can force one visit to the registrars. So can a captured region with a phone that its visitor once had, at any later time.
- A report does not show which account the order was for. A captured region can replay one for another account that has both keys.
- A thief of three checkpoint keys can read the purses that he replaces, and cancel their pending payments, until the cure.
- A thief who adds a key at home before the report arrives keeps it, until she removes that too.
- A key that was confined only after it was added can strike at a purse that has not heard. Home declines, but that purse never takes her key back. She recalls it, or adds a key.
- Each revocation at home keeps eight bytes for every key that it leaves. Payments read none of this.

Level 5 changed what home obeys, and ended the fourth and fifth of those costs. See [Grants end with their keys](grants-end-with-their-keys.md).
