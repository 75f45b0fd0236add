# The gateway's keys

The USSD gateway held each linked member's key in the clear, with all of a device's rights. Whoever copied its directory, or a backup of it, could add his own key to every account and end every limit in a day.

## Rights

| Option | Verdict |
|---|---|
| A third kind of key in `add_key` | Not built. Keys also come by `open` and `recover`, every wallet and registrar would have to choose the kind, and keys already linked would keep their rights |
| A registrar confines the key | Not built. It is one more step that can be forgotten, for each member |
| The key confines itself | Kept. The gateway has the key, so registration is unchanged, and it can confine old keys unaided |

Any other order by a confined key is rejected, not refused. A refusal is written, and a revocation that seems good passes the budgets, so a thief could have written without bound.

The order does not wait for the backup follower, or a phone could not be linked while that is away. It passes the fence instead, and the gateway, which is restarted after a restore, gives it again.

## Purses

| Option | Verdict |
|---|---|
| Tell purses that the key is gone | Built, and removed. It needed no new format, but a purse's word is how a restored home learns of revocations. A restore [revived a revoked phone](bugs/a-restore-revives-a-revoked-plain-phone.md), and [revoked a good one](bugs/a-restore-revokes-a-plain-phone-that-nobody-revoked.md). Both were foreseen, and wrongly thought bearable |
| Mark the key in loads and visitor changes | Not built. It is the whole cure, but changes two formats, and must wait until the peer runs level 3 |
| List it like any other | Kept. No key of a purse can add a key or change a limit. It keeps [a device's other rights there](bugs/a-purse-does-not-know-that-a-key-is-confined.md), as at level 2 |

A stop that would take the last key that is not confined freezes the account until it is recovered.

## Encryption

A key beside the files, with no passphrase, protects nothing. One outside `ussd` would have made the documented backup useless. A passphrase for each phone's file costs a second of scrypt for each callback.
So there is one master key, in an ordinary key file, and each phone's file is sealed under a key derived from it and the number. `key passphrase` changes the passphrase without touching them.
The price is that an unattended gateway needs `--passphrase-file` at the upgrade.
