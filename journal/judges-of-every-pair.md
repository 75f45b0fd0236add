# Judges of every pair

## The problem

Random faults under load lost nothing in 1.5 million orders. Yet testers, which were models, read the code of 0.4 and found eleven ways for a right to outlive its key, and seven holes in the guards around a restore.
Each lay where two features meet, such as an allowance and a revocation. [The search over losses](loss-search.md) had both moves, and no clause that asked about the pair.

## What was chosen

Two tables in `internal/lab/losses`, written by a model from the promises, apart from the fixes. Both run real ledgers and the real recovery, and fail for a kind of order or record that has no row.

**Rights** (`rights_test.go`). 21 things that a member's key can do or make meet 9 ways to lose it, and 25 of an officer's meet 3. Each pair is played under up to 9 conditions: linked, three kinds of split, and five restores.
The judge then tries to use the thing. What the lost key made must end, and restrictions, the keys that the revoker could see, and all that another key made must stay. Each use is first shown to work with no loss.

**Fires** (`fire_test.go`). Each order and import is played with the follower away, and with it present or given up. The region then burns. Each way for money to leave is tried before and after the trade is reconciled.

| Option | Result |
|---|---|
| More clauses for the search | Not built. Its stories are two moves long or random, so no run says that each pair was tried, and a new kind of order fails nothing |
| Real nodes | Not built. The rights alone are about 2,000 scenes |
| Each loss under each restore, each scene built afresh | 100 s of processor time, two fifths of it checking signatures |
| Scenes copied from one start, and near twins among the losses meeting restores only with the key's own powers | 67 s, with the processes of the expected failures. Chosen. The fires take 2 s on four cores |

## What failed on 0.4

Every case that the testers had shown in the ledger, and these that they had not:

- A pending raise or lifting of the daily limit outlived every revocation, at home and at the purse.
- A key that was revoked at a purse left behind its unseen confined and reading keys, its added key's keys, and that key's allowance, mandate and raise.
- A thief who added a key and then revoked all of hers kept the account through that key.
- A thief's 32 mandates blocked her after a plain revocation too.
- After a restore that forgot a recovery, the account was frozen, and the old keys read it.
- A dismissal left an allowance that a registrar had approved, and a registrar's own key among the treasury's readers.
- A fire forgot a confirmed sending home of a purse, with the end of its top-ups, and the return of a raised budget.
- Refunds, loads, a purse's payments and the trustees' adjustments went back after a fire, as plain payments did.
- An unreconciled region sent a treasury's top-up, and a purse that its holder sent home.

Nothing that should have stayed was ended.

## What they do not judge

- The nodes. Feeds, uploads, the race for a pause and reads of a purse in doubt have their own tests. The fires state the node's two rules in `confirmsUncopied` and `takesUncopied`.
- Orders that only give a right, and payments that nobody abroad has seen. A fire may forget those, and each such row says why.
- What no promise settles: whether a key's grants outlast its own confinement, whether a reading key that was added long ago outlasts a revocation at a purse, and a dismissed operator's settings.

## Wrong guesses

The first row for cancelling passed though the bug was there. The purse's money came home, which made room under the cap, so no payment was left to cancel. The payment is now too large for that.
