# The gateway's keys

The USSD gateway held each linked member's key in the clear, with all of a device's rights. Whoever copied its directory, or a backup of it, could add his own key to every account and end every limit in a day.

## Rights

| Option | Verdict |
|---|---|
| A third kind of key in `add_key` | Not built. Keys also come by `open` and `recover`, every wallet and registrar would have to choose the kind, and keys already linked would keep their rights |
| A registrar confines the key | Not built. It is one more step that can be forgotten, for each member |
| The key confines itself | Kept. The gateway has the key, so registration is unchanged, and it can confine old keys unaided |

Any other order by a confined key is rejected, not refused. A refusal is written, and a revocation that seems good passes the budgets, so a thief could have written without bound.

A purse is not told that a key is confined, since that would change the format of loads and visitor changes, and wait for the switch. It is told that the key is gone, which every level obeys.
A purse must have a key, so an account with no other still lists the confined one. No key of a purse can add a key or change a limit. There it can still pay once a registrar has ended the limit.

The order does not wait for the backup follower, or a phone could not be linked while that is away. It passes the fence instead, and the gateway, which is restarted after a restore, gives it again.
If the trustees' corrections come first, a purse's word that the key is gone revokes it at home. That errs on the safe side.
A purse cannot tell confinement from revocation, so its word does not revoke a key that home knows to be confined. Only the backup follower keeps such a key's revocation, as for a member with no purse.

## Encryption

A key beside the files, with no passphrase, protects nothing. One outside `ussd` would have made the documented backup useless. A passphrase for each phone's file costs a second of scrypt for each callback.
So there is one master key, in an ordinary key file, and each phone's file is sealed under a key derived from it and the number. `key passphrase` changes the passphrase without touching them.
The price is that an unattended gateway needs `--passphrase-file` at the upgrade.
