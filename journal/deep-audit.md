# A reason for every line

## The problem

The deep audit passed one signature applied a hundred times, an issue repeated, any amount on a `key_revoked` line, an enrolment's key
credited to an old account, and any key of a row marked as a purse. It never asked whether its backup was the region's real history.

## Why the earlier checks missed it

The audit was written against one attacker, a node that passes off a false signature, and each test was a theft that its author had
thought of. It compared three fields of a line, and sorted lines with a `switch` in which several cases were taken on trust. The simulation
showed only that honest books pass, which an audit that checks nothing also achieves.

## What was done

The default is reversed. For each order the audit works out its lines, its receipt and its export in full, and compares whole values. Any
other line needs a signed record in the archive. A kind that it has no rule for is a finding.

One test tells a story with every kind of order and line, and changes each field in turn by reflection. Changed orders are signed again,
and a changed line must be found by more than its running balance. What still passes is listed in the test with the reason, and an excuse that
is not needed fails too. Its first run on the new audit showed three more gaps: a cancel request that no payer ordered, the date of a grant or a
recall, and an officer's order of a future generation. Other tests make the real ledger do wrong by hiding its receipts or rows from it,
so that all its sums agree.

**Repeated ids.** The store's index of ids is the thing under suspicion, and a map of 100 million would take gigabytes. Spilling to files
needs room, and a way to fail. So the audit keeps eight bytes of a seeded hash of each id. When 32 million are held it halves its range of
hashes, and reads the history again for the rest. On 100 million made-up ids, that search alone took four passes, 28 s and 304 MiB. The first
version took 906 MiB, from growing its slice by steps. No history of that length has been audited.

**Credits** were compared as two sums of a hash that a liar could aim at. Each is now held to its own export. The ledger's index says which
slice to open, and the slice must verify, so the index needs no trust. Each slice is therefore hashed twice. A backup of 1.5 million lines,
from `drill flood --scale 0.05 --for 10s`, took 1.5 s where it had taken 1.2 s, in one run of each on two cores of a busy machine.

**Purses.** The history does not say when a slice arrived. A line for each would have said so, at a cost to every import. But the archive is
in order, so a line caused by one slice shows that all before it had come. The audit counts home's word as heard from then, and at the end it
demands that every purse has followed the last.

**The statement.** The history must pass through the supply, balances and tallies of a statement fetched before the backup. That does not pin
local payments, which change none of those. A digest of the history in each statement would, and was not built.

## Forged or forgotten

An export that its source does not know looks the same whether the source forgot it or a thief signed it, and the remedies are opposite.
The signing epoch cannot tell them apart, since a restore also voids keys that had been rotated. A flag on the command would make a slip
charge an innocent member. The charter already has the trustees' signed word on why each generation began, so `corrections` reads that.
Where a region has been both restored and robbed it leaves the charge to the trustees. The treasury stands in for a member's forgotten
payment, but not for a thief's: that would take the loss out of the audit's sight.
