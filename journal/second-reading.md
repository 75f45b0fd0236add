# A second reading of the reviews' fixes

The examiner's and the operator's reviews left three faults standing, and nobody had attacked the fixes that followed them.
Each finding below was first shown by a test that failed.

## A draft names a digest

A cap, a recovery or a thaw named the id of the order that it replaced. Whoever drafts an order chooses its id, and a signer cannot
tell a good one from a bad one. An order under all zeros, or under an id that an old draft named, made that draft good again.

The first idea was to refuse zero, and any id that had been a subject's last. That needs a table, and it misses a draft that names an
order which was never submitted: no ledger has seen that id. So a draft now names a hash of the order's content. Nobody can choose it,
and the same content is carried out only once, so there is no new rule and no new row. It is cut to 16 bytes, which kept every format's
layout. The price is that `--replaces` takes the digest that `sign` shows, and not the id.

The earlier tests drew every id at random, as the command line does.
Now there is `ledger.TestNoChoiceOfIDMakesAnOldDraftGoodAgain`.

## The ledger learns whose purse a number was

A correction used to say whose purse its payee had been. The plan took that from the same peer's list of imports. That had two faults.

- A payment from a region that the purse had never paid went to the treasury.
- **A thief could redirect a member's money.** The plan believed even an export that it knew to be forged. A thief with a region's keys
  took in a payment of 60 for a member, and forged an export which said that the member's number was a friend's purse. After the cure
  the correction gave the 60 to that purse (`audit.TestAThiefCannotHaveAMembersCorrectionPaidToAPurse`).

Looking at all peers' confirmations would have mended the first only when they arrive together, and the runbook says not to wait for
that. So the field is gone. When the ledger charges a purse for an export made under a number that names no account, it notes that the
number was that purse's, and hands over what the treasury has taken in for it. A forgery is never charged, a number that names an account
is never redirected, and the result is the same whichever region confirms first.

A purse that never paid another region and never went home has left its number in nobody's books. Refunding its payers was considered.
But that number cannot be told from a stall's that was opened after the backup, whose customers have their goods, and whose own exports the
treasury has paid for. So the money stays with the treasury, and the deep audit lists it as unclaimed.

One thing was given up. If a region is rolled back with no fence, as by a virtual machine's snapshot, the two histories can give one number
to different accounts. A payment to the abandoned history's purse then goes to the account that has the number now, as was always so for
an ordinary account.

The simulation had been taught to expect the first fault, and now demands the purse's money whichever peer it came from. It missed the second
because its regions are never captured, and the adversary did not find it.

## Three rotten stores

A node that cannot start on its store sets the log aside with it, and counts for nothing until it has caught up. With three such nodes
there is nobody to catch up from. The runbook's only way on was to restore the whole region from a sound node, but the last payments can
be on the three alone, and salvage could not read their logs without a store.

All that a node has promised is in its log, and a store is only a copy of what every node has. So `backup restore --with-log` puts the
log back beside a store from another node, or from last night's backup. It refuses once the node has caught up, and when a later log
has been set aside. The node starts as a suspect, so four must agree, and there is no fence. `rot.txtar` has an issue that only the
three rotten nodes hold, and then rots all five.

Doing this unaided would need a node that votes with no store, or that fetches one from a follower. Either is a new state in consensus,
for a fault that needs three bad blocks at once, so it is left to an operator. The simulation does not take this path: it never lets
three nodes lose their data at once without restoring the region, which is also why it missed the fault.

## `init join --lineage`

Run on a node that was already waiting, it exited 0 and named the lineage. The node reads that only when it starts, so it went on waiting.
The command now refuses to give a running node its lineage (`outnumbered.txtar`).

These were read, and no loss was seen in them: a mistyped lineage, which leaves the node shut out until `init rejoin`; a lineage given
to a node that already has another; and founding a region from nodes that were given one.
