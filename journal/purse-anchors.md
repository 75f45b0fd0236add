# A purse is named by its founding keys

## The problem

At level 1 a purse takes whatever keys its home region lists. So a thief of that region's checkpoint keys can give himself a key, and spend every purse abroad.
The cure was to find what he had spent and repay it. That took some 1,000 lines and bred 24 bugs. Three more were thought to have no fix:
a member who works with the thief is paid twice, a restore loses the evidence, and a thief's revocation stands.
All three proofs assumed that a region's keys can give a purse a key.

## What was tried

| Design | Result |
|---|---|
| Repay what unknown keys spent | The three bugs above |
| Anchor the purse in the order that opened the account | That order names no account number, so it anchors nothing |
| Have the member sign each load | The destination does not know her key, so a thief signs one himself |
| Name the purse by a hash of its address and first keys | Chosen. A thief who founds a purse on other keys gets another account, which no true load reaches |

## What was chosen

- The **founders** are the account's spending keys when home first mentions the purse. The **anchor** is 16 bytes of their hash, with the address.
- Each load and visitor change carries a **deed**: the founders, and up to eight **links**. A link is her own signed `add_key`, or two registrars' `recover`.
- A key spends only if the deed admits it and home lists it. So home can take a key away, and can never give one.
- Home's latest word names the current purse. Every other purse of that address is **retired**: it has no keys, and sends home whatever it holds or gets.
  The first design had home retire each old purse by name, which needs a list that a restore forgets.

`audit.TestNoForgeryGivesAThiefATruePurseOrCostsItsOwnerAnything` mixes forgeries, changes of keys, dismissals, restores and cures at random.

## The switch

The first design retired every purse of level 1 at the switch. That would have emptied each traveller's purse on a day that she did not choose, perhaps weeks before home heard of it.
Instead an old purse keeps the keys that it has, and takes another only by a link, or from [a record that left before its home switched](bugs/keys-of-level-1-do-not-land-after-the-switch.md). It is retired at her next load, recall or allowance, or at the next restart of the pair.

## What went wrong on the way

- **A freeze was forgotten** (`freeze settle restore:1 recover lift:1 settle`). A word from behind a fence leaves a purse's freeze in place. The purse then took its own freeze for one
  that home knew of, and stopped listing it. The two are now told apart. e1dfa224 has the same fault.
- **So was another** (`freeze settle rollback:1 backup reopened:2 settle`). The restart of the purse's region hid home's rollback, and home's restatement looked like a true thaw.
  The purse cannot tell the two apart, so it now lists as doubted any freeze that ended across a restart. The price is one needless question after home's next loss.
- **A revoked key spent at home** (`load swap restart:1 backup settle thief:1 older:1`). The draft ignored words under void keys, because a cure says all true words again.
  But a loss may come before they arrive. That exception is gone: such a word always leads to a question.
- **One forged word hid a revocation** (`swaps load cure:1 settle reopened:1 forge:unsigned`). A peer proves that home spoke of a purse by attaching the last word, and that was the thief's.
  Once a home has been both robbed and restored, no proof is demanded, and the trustees are asked. The price is that a lying peer can then make them ask about any member.
- **Deeds made outcomes dear.** Each outcome needs a past root, which hashes up to 31 leaves again. With loads of 1,750 bytes, 62 outcomes read 1.7 MB, and the adversary's meter failed.
  The ledger now remembers the last leaves that it hashed for each peer.
- **A test of the switch passed without switching.** Its regions had not activated, so they ignored the amendment. It now demands that both have switched.

## What it costs

- A link is 200 bytes, or 315 for a recovery, in every load. Other records about purses grow by 16 bytes. Plain payments do not change.
- Only a key that is new to the purse costs a signature check. `ledger.Work` counts every link, so a slice of them is cut into bites.
- A ninth link retires the purse, and its money comes home. So does a restore that forgets the purse, if her keys have changed since it was founded.
- Checkpoint keys with one of hers, or with two serving registrars', still take a purse. Revocations and freezes stay unsigned, so a thief can forge or withhold them until the cure.
- A plain import allocates as before. In `ledger.BenchmarkImport`, 20 alternating runs on one core of a busy machine, the median was 361 ns at e1dfa224, 392 ns with all of level 2,
  and 367 ns once `payeeOf` was inlined. The best runs were 296, 317 and 312 ns, and the worst 583, 601 and 538, so a few per cent either way cannot be seen.
