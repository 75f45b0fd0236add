# Claiming an account with a letter and one registrar

An account that is [brought in from a roll](roll.md) has one key, a *placeholder*, which nobody holds. It is *unclaimed* until that key is replaced.
At first that took a recovery by two registrars. A model that tried the product as a new user put this at 60,000 desk hours for 1.8 million members, at a guessed two minutes each.

## What is promised

1. An unclaimed account goes to a key only by two registrars' recovery, or by a claim.
2. A claim takes the secret of the account's latest letter, and a serving registrar who did not sign that letter. So no one key can take an account, nor can letters alone.
3. The secret signs for one key, account, region and network. Whoever sees a claim can do nothing else with it.
4. An account is claimed once. A claim counts as its last recovery, so a recovery that was drafted earlier is `superseded`.
5. A letter lapses when a later one is given, when the region is restored, and while any key that signed it is no officer's.
6. Neither order moves money, or thaws an account.
7. A placeholder opens another account only once the last that it opened is closed. Any other `open` or `enrol` of one is refused whole, as `already_member`.

All of it holds from level 4. Both orders are the treasury's, with the usual rules for ids, retries and generations, and neither passes a fence.

## The answers

The first that applies is given, and a refusal changes nothing.

| `letters`, signed by a registrar or a treasurer: the first letter for which | Answer |
|---|---|
| There is no such account, or it is the treasury | `no_such_account`, `not_for_treasury` |
| The account is not unclaimed | `already_claimed` |
| Its number is not one more than that of the account's last letter, or the list has had that account | `superseded` |

| `claim`, signed by a registrar | Answer |
|---|---|
| There is no such account, or it is the treasury | `no_such_account`, `not_for_treasury` |
| The account is not unclaimed | `already_claimed` |
| It is closed | `account_closed` |
| A restore has forgotten a claim, and left the account a purse abroad or a stop | `recover_first` |
| It has no letter, that has lapsed, or the proof is not by it | `wrong_letter` |
| Each registrar among the signers has signed the letter, or has the letter's key for her own | `own_letter` |
| The new key is the placeholder | `key_known` |

## Attacks that shaped it

| Attack | What stops it |
|---|---|
| The registrar who printed the letters claims them | The ledger keeps who signed each letter |
| She has the trustees replace her key, and claims with the new one | Her letters lapse with the old key |
| A registrar prints a member another letter | That ends the member's, and he cannot use his own |
| A thief has the letter | The registrar asks for proof of identity, and sees the name and number that the account was opened with |
| The registrar at the desk puts his own key in | He never sees the secret, and the proof names the key |
| A restore forgets that a stolen letter was replaced, or that a letter was used and thrown away | All letters lapse at a restore. So neither order need wait for the backup follower |
| A late order brings an old letter back | Letters are numbered |
| A purse abroad admits only keys that the member or two registrars signed for | An account that has a purse cannot be claimed |

## Options that lost

| Option | Why not |
|---|---|
| The letter's secret signs the order, beside the registrar | The phone would have to fix the id and the generation, and entitlement would need a new class of signer |
| The phone leaves its request in the ledger | No camera is needed, but a thief with a letter could write, and use the letter up |
| Letters outlast a restore, and each claim waits for the follower | A restore from an older backup would still revive them, and the desk would stop with the follower |
| Random secrets | A run that is cut short between the ledger and the printer loses them. They are derived from the officer's key, so she can write the same letters again |

The price is a second mailing, to those who have yet to claim, after a restore or when the officer who printed leaves.
