// Package ledger holds every rule about money in one region.
//
// A [Ledger] is a pure state machine: it has no clock, randomness, goroutine or
// I/O of its own, and never ranges over a map. Each entry point takes the time
// that the log gave its entry, and each is idempotent, because consensus may
// deliver a proposal twice:
//
//	Apply          an order that a member, an officer or the trustees signed
//	AddEntropy     random bytes, from which the streams' secrets are made
//	ApplySlice     a run of another region's exports or control records
//	ApplyNotice    an amendment or a statement
//	MakeStatement  this region's own statement
//	Release        the next step of work that was too long for one entry
//	PutUpFence     the mark of a restore from backup
//	NumberFence    which restore that was
//	NoteOutage     how long the region was off
//	Reopen         its operator's word that it may go on
//	CloseVolume    the end of one volume of history
//	Activate       its operator's word that all its nodes know a level
//	ApplySeal      three nodes' word for a closed volume
//
// Balances and keys are in memory. All that grows with history is behind
// [Books], and a [View] answers questions from a picture of them.
//
// One bound keeps all arithmetic safe. A region's holdings, which are its
// balances plus its pending exports, never exceed [charter.MaxAmount]. Only an
// issue, an import or a reconciliation raises them, and each checks first. So
// no payment can overflow, and a refund always has room to land.
//
// No entry reads or writes much more than its own size suggests, whatever came
// before it. Work that grows with history is done by Release, a step at a time.
//
// A refusal is a value, and is remembered. An error means that nothing changed.
// A broken invariant panics with [Broken], which stops the node.
//
// # The five parts
//
// A file's prefix names its part. What a part keeps in memory is one struct, in its _state.go.
//
//	core_      accounts, keys, orders and their ids, payments, limits, mandates, levels, and the books' rows
//	exchange_  streams, exports, imports, outcomes, statements, notices, caps and forks
//	purses_    a member's money in another region: loads, its keys, recalls and allowances
//	offices_   the treasury, the registrars' records, invitations, suspensions and operators' settings
//	losses_    what follows a restore: fences, generations, confirmations, corrections and debts
//
// They are one package, and their rules are all methods of [Ledger], because one entry may pass
// through all five: an import credits a purse, which repays a debt to the treasury.
//
// # The protocol between regions
//
// The rest of this comment specifies what a region must do for money to cross exactly once. Package
// certificate gives the bytes, package recovery the corrections that follow a loss, and
// docs/concepts.md the terms. Here a region is one state machine with one log. Each step below
// happens inside a single log entry, and "now" is that entry's timestamp.
//
// # What a region keeps
//
// For each other region:
//
//   - its two outbound streams, whole, and each export's state: pending, delivered or refunded;
//   - for each inbound stream, the set of indexes received, and the slices that brought them;
//   - the indexes that it has refused, and those that are waiting under a cap. An index that is
//     received, and is neither, was imported;
//   - claims: sizes and roots that the other region has signed for.
//
// None of it expires. A region's holdings are its balances plus its pending exports, and never
// exceed 2⁵³−1. Pending exports count so that a refund always has room to land.
//
// Each stream also has a secret for each generation, which salts its leaves. A stream's first
// record in a generation draws that secret from a pool of randomness. The ledger is deterministic,
// so nodes fill the pool. A node prefixes 32 random bytes to every amendment, and to each proposal
// until it has applied some. The ledger takes no order or slice while the pool is empty. Secrets
// stay in the books for ever, so every replica and backup has them.
//
// # Exporting
//
// The source debits the payer, appends the export to the stream, and holds it as pending. It
// refuses the order if the destination is not in the charter, or if a halt would keep the export
// from being settled. It does not know whether the payee exists.
//
// From the switch to level 4, an export that an order makes carries a hash of that order's id.
//
// A node signs a checkpoint only of records that it has itself applied from the committed log.
//
// # Taking in a slice
//
//  1. Verify the checkpoint against the charter, and the records against the checkpoint.
//  2. Skip the slice if it is for another region, if this region is fenced, if it is of another
//     generation, if its stream is halted, or if it goes beyond what retired keys (see "Changing
//     keys") may certify.
//  3. Compare it with what is held. If they disagree, halt (see "Forks"). This comes before the
//     next step, since a fork's records look like duplicates.
//  4. Drop the records already received. Keep the slice, and process the others in order of index.
//
// A skipped slice changes nothing, and in particular refuses nothing. A gap blocks nothing, unless
// 16 outages (see "Forks") fell in it. Of cargo that comes together, take notices first, then
// control, then exports; that order is what lets a cancel win, and safety does not depend on it.
//
// # Deciding an export
//
// The first line that fits gives the outcome.
//
//   - It was already refused by a cancel request: nothing happens, since it has its outcome.
//   - `deliver_by` is set, and now is later: it is refused as "too late".
//   - Holdings would pass their bound, or the source's share of it: refused as "overflow".
//   - It loads a purse that is closed: refused as "closed payee".
//   - It loads a purse for a trip that a recall has ended, or a purse that a later word has
//     retired: refused as "recalled".
//   - It loads a purse that would be left with no key to spend it; or it is no top-up, and the
//     purse cannot admit one of its keys because a revoked key linked that: refused as "no key".
//   - It names a payee that does not exist: refused as "unknown payee".
//   - It is a plain payment to a closed account: refused as "closed payee".
//   - It names a sale that the same member has paid here, to that payee and in that amount, and
//     that has not been wholly refunded or taken back: refused as "already paid".
//   - It is a refund whose name has been credited, or which with those already credited would
//     exceed its payment, or that payment has come back and no correction has charged its payer
//     since: refused as "already refunded". This can happen if its source has lost history.
//   - It would pass the cap on inflow: it waits, with no outcome.
//   - Otherwise it is imported, and credited.
//
// A frozen account is credited. A closed account is credited only with its own money: a purse that
// comes home, or a merchant's refund.
//
// Each other region has an equal share of a quarter of the bound on holdings, so that one region's
// forgeries cannot crowd out the rest. Among 40 regions, a share is about 5.8 × 10¹³ minor units.
// What counts against a share is this generation's imports from that region, less the deliveries to
// it. That count is never below zero or above the holdings.
//
//   - A payment from a third region's purse must fit in half of the share.
//   - Any other must fit in three quarters, or be at most one part in 2²⁴ of what is left. So a few
//     large payments cannot shut out small ones.
//
// When it processes a run of indexes, the destination appends one outcome record for every 512 that
// it decides. Each record names the export stream's size and root at the end of the run, and lists
// only its own indexes. Each index appears in exactly one outcome record. "Everything up to 99 is
// imported" would be wrong, because it could overtake the refusal of 7.
//
// # Cancelling
//
// The payer's cancel makes the source append a request with the export's index and amount, and the
// stream's root at index+1. The export stays pending. The destination, on the request:
//
//   - does nothing if it has already decided that index;
//   - otherwise refuses the index for ever, and appends an outcome that names the request's root.
//     When the export comes, or if it is waiting, its root is compared with that one. From level 5 a
//     waiting export is compared by its mark, which the first request to open its slice keeps for all there.
//
// # Settling
//
// The source checks an outcome record as a whole before acting on any of it: its own export stream
// must have had that root at that size, and every index listed must be pending. If not, it halts
// the control stream that brought the record.
//
// It then closes each export. One that was refused is credited back to its payer in the same step,
// whatever has become of the account. Nothing else ever ends a pending export: no clock, no
// operator, and no belief that it never left.
//
// # What to send
//
// All records that the destination has not certified receiving. It certifies them in two ways:
//
//   - by its statement, which lists the indexes received of both streams, and gives the first eight
//     bytes of the root at the end of each, its mark;
//   - by an outcome on exports that arrived, which covers the indexes from its first run to its
//     last. A refusal by cancellation says nothing of arrival, so a cancelled export is still sent.
//     That closes the gap, and checks its root.
//
// A statement is not in a stream, and receiving one changes nothing that a statement says. So two
// settled regions fall silent.
//
// # Forks
//
// The destination keeps these roots as claims: those at both edges of each run received, each
// checkpoint that brought something new, and each cancel request's root. A slice proves the root at
// every size within it, and at its checkpoint. For a new slice:
//
//   - every claim at a size that the slice proves must match;
//   - unless its checkpoint is already a claim, the roots at the checkpoint and at the slice's end
//     must match any slice held that covers those sizes.
//
// Neighbouring runs share an edge, so a stream with no gaps is known to be one history.
//
// Across a gap there is no common size at which to compare roots, so outages are compared instead.
// A region that starts from older disks sees an outage of more than 15 seconds, which its first
// history never had. Each checkpoint lists the indexes of the last 16 outages. It must agree with
// the largest checkpoint held, wherever both list them.
//
// A slice with a gap before it is skipped as `early` in two cases:
//
//   - Too many outages lie between the two checkpoints to compare them. It waits for a slice that
//     is adjacent to it, or of its own time.
//   - It disagrees with a larger checkpoint under retired keys, which cannot halt a stream.
//
// A source always sends its oldest unacknowledged records, so that wait always ends.
//
// A halted stream takes in nothing more. The region keeps the evidence, and says so in its
// statements. Local payments, and other streams, go on. An honest stream is never halted, however
// late its cargo comes.
//
// What has been acknowledged is never sent again, so slices alone would miss a rollback that reuses
// only old indexes, or forgets only what was received. A region therefore also halts, and refuses
// new exports to a peer, on any of these:
//
//   - An outcome names a root that the region never had. So the region has itself forked.
//   - A statement acknowledges more than the region wrote, or has a mark that is not that of the
//     region's own root at that size. That too means that it has forked, and nothing is
//     acknowledged.
//   - A statement of its own, of its present epoch and generation, is numbered above its last, or
//     is not the one that it made under that number. So it was rolled back. It halts towards every
//     peer, and numbers its next statement above that one.
//   - A peer's statement has the number of the one held but other contents, or outranks it but has
//     written or received less, in the same generation of any pair. So the peer was rolled back.
//   - A peer's statement says that the two have a halted stream, and the region knows of none. So
//     the other end has the evidence.
//
// So both ends raise the alarm, whichever way the statements travel. A true statement passes these
// tests however late it comes. A fenced region skips the tests. So does a region whose pair in the
// statement is of another generation. A rollback goes unnoticed only if no other region holds
// anything that was forgotten.
//
// # Generations
//
// A forked stream is never repaired. Instead, the trustees amend the charter to raise the faulty
// region's generation by one, which restarts its streams. When a region applies that amendment, it
// does the following for every affected pair:
//
//  1. It closes all four streams, and lifts their halts. They continue from index g × 2³⁶, where g
//     is the sum of the two regions' generations. Slices of older generations are dropped from then
//     on; those of newer ones wait for their amendment.
//  2. It adds the pair's net value, imported − exported + refunded, to its `carried`, and counts
//     the pair afresh.
//  3. For each of its exports still pending, which are now stranded, it appends a cancel request.
//     It repeats its purses' keys, its standing allowances, and the last recall of each purse. A
//     repeat does nothing twice. The holder of an allowance then forgets any top-up that it had
//     asked for.
//
// No number in a record or a statement counts beyond its own generation. So the first record of a
// new generation outranks everything in a closed one. No region takes an order that names a
// generation which it has not begun.
//
// A cancel request for an index of a closed generation is always answered, from what the
// destination did before the close:
//
//   - If it imported that index under that same root, the answer is "imported".
//   - If it refused it, the answer is the same refusal.
//   - If it did neither, it refuses it as "stranded".
//
// The source settles as usual, adds any refund to `carried`, and ignores a repeated answer.
//
// # Fences
//
// A region that is restored from a backup is fenced. It replays old answers and applies notices,
// but moves no money. The fence's number comes from the new lineage, so it differs with each
// restore. The trustees lift a fence in two steps:
//
//  1. An amendment names the fence, and raises the region's generation. From then on, the region
//     takes no new order that names an earlier generation. Though still fenced, it takes caps,
//     issues, corrections, and orders that only remove a right.
//  2. A reconciliation names the fence too. It can correct balances, which changes `carried`, and
//     can book a `loss`. Only now does the region carry out step 3 of "Generations".
//
// A fenced region also takes a daily limit that is no higher than the one in force, and from level 5 a recall. And a
// correction that charges a payer for a payment, a refund or a load counts against her limit, as made then.
//
// From the switch to level 4, a region that has lost history rejects any order that would pay or load
// money to a peer, until the trustees mark that pair as reconciled. The id stays free. A correction that
// charges a payer marks her export's id as used, and an order of hers that moves money under an id with
// that hash is then rejected for ever, as one from before the restore.
//
// From level 5 it likewise rejects the order that empties a purse, and declines every top-up. Once the pair
// is reconciled, it repeats the terms of each allowance that it declined, so that the holder asks again.
//
// Old machines may apply an amendment for their own region that names a fence which is not theirs.
// They then know that a restore has left them behind, and fence themselves. So only one history
// spends in the generation that a restore begins.
//
// The amendment may never reach the old machines, so there are two more rules:
//
//   - A region that was off for longer than the charter's `max_outage_seconds`, a day by default,
//     is on hold. It takes no new order or slice until its operator reopens it.
//   - A fence cannot be lifted until the restored region has run for that long. The exception is an
//     amendment that names the fence and has `destroyed`, the trustees' word that the old machines
//     can never start.
//
// # Changing keys
//
// An amendment that changes a checkpoint key begins a new epoch. Nodes sign only with the keys of
// their current epoch. Cargo under older keys may be on a boat for months, so those keys stay valid
// for what was written in their time. They cannot themselves say where that time ended. Two things
// do.
//
// A statement by the current keys gives the size that each stream had when they took over. A larger
// checkpoint of an earlier epoch is skipped. The statement gives the same for up to 15 earlier key
// changes, while the peer lacks records of their time. Each epoch adds such a limit, and none is
// ever loosened.
//
// The statement also vouches for older records that the peer has not acknowledged, with a hash of
// the root and the outages after each. A slice under older keys is taken only if the root after its
// last new record is vouched for, with the same outages below it. If the slice lists 16 outages,
// its whole checkpoint must be vouched for. That is not kept as a claim.
//
// One statement has room for 8,192 roots, shared fairly among the streams that need any, oldest
// first. A slice beyond them is skipped. The source sends those records under the new keys, and a
// later statement vouches for them once the older ones are acknowledged.
//
// A new generation accepts nothing under keys that were retired before it. If the source's own
// generation was raised, its retired keys are void: they can no longer sign a statement or label a
// parcel either.
//
// A region that is added later takes nothing under keys that were retired before then.
//
// An amendment can outrun the statement. Until that comes, nothing tells a forgery from true cargo,
// so the destination takes nothing new under older keys, and its receipt says `early`. A relay
// keeps such a parcel, and the source sends its records until they are acknowledged. Links and
// drives carry statements beside amendments, and `islandline submit` passes one on if the amended
// region answers.
//
// Retired keys halt nothing. A statement by them is ignored, and a slice under them that
// contradicts what is held is skipped. If the stream has truly forked, the keys in force show it.
//
// # Stolen keys
//
// The cure is one amendment that changes all five checkpoint keys and raises the region's
// generation. A region that applies it needs to hear nothing else:
//
//   - It closes the streams as above, which drops their halts and the exports that waited under a
//     cap.
//   - It discards the statement that it holds under the void keys. As a relay, it drops their
//     parcels.
//   - It puts the purses of that region's members in doubt. They turn away every read and order,
//     recording nothing, until a record of the new generation restates their keys. That record also
//     gives back any key that the void keys took away.
//   - It counts each allowance as ended until its terms are restated. The allowance is then live,
//     unless its holder ended it.
//   - Each purse forgets the highest recall that it had heard, which may be the thief's.
//
// A region that has itself been restored, or restarted after a fork, also puts every purse in
// doubt, since it may have forgotten a revocation. There, a key can still be revoked meanwhile.
//
// A home ends its restatement with a record that says so. Once that record and all before it have
// arrived, any purse that was left out belongs to an account that home has forgotten. Such a purse
// is no longer in doubt, except after a cure, when the thief may have invented it. In both cases,
// if home has ever lost history, two registrars of the holding region can recover the purse. That
// ends its doubt and any freeze from home. Any later record from home outranks the recovery.
//
// Credits, refunds, received and refused indexes, and whatever else was ordered at a purse before
// the cure all stand. The inflow counted against a cap stands too, since the credits do. Each true
// export that is still pending is stranded, and settles once by its root.
//
// # The cap on inflow
//
// A cap bounds a source's net inflow: the value imported from it, less the value known delivered to
// it, since the cap was set. An export that does not fit waits in the destination's archive,
// received and undecided, while smaller ones pass. A cap names the cap that it replaces, and is
// refused unless that is the last. A waiting export is decided, by the list under "Deciding an
// export" and at that later time, when the trustees set the cap again or trade the other way makes
// room. It can be cancelled meanwhile. Control records never wait. Each step of a
// release names the sources that it may let in, and the leader leaves out any whose control is still coming.
//
// From level 4, an entry may say that an archived slice is lost. A release then refuses what waits in it, as
// an overflow. A cancel is answered on its own word, and a stranded export by its verdict and the kept root.
// A source that does not have that root asks again, and that request waits for the slice.
//
// The charter's cap applies to every pair that has none of its own. An amendment that names it
// begins all those counts afresh. An order for a cap of zero returns a pair to it.
//
// The reconciliation that lifts a fence must state the pairs' own caps, and every other peer gets
// the charter's. It never loosens a cap that was ordered for its own generation.
//
// A lost history may have used all the room under a cap. So a pair's own cap counts as full after a
// restart that follows a restore or a fork, and after a reconciliation that states it. Until the
// cap is set again, delivering a stranded export makes no room, since the lost history may have
// counted it. Other deliveries do. A count under the charter's cap stays as the books have it.
// That cap has no room until the pair is reconciled or the cap renewed, and what corrections
// credit meanwhile counts against it. From the switch to level 4, any correction that credits a payee or charges
// a payer counts if its export was made since the count began, unless the cap counts as full. A pair that a lift returns to the charter's cap counts as full.
//
// The source learns which are held from the destination's statement. Once it has every control
// record that the statement counts, an export which that statement acknowledges, and which is still
// pending, was waiting then.
//
// # Limits
//
// Admitting what waits under a cap, and restating purses in a new generation, grow with history. So
// Release does them in short steps, each an entry of its own. These limits bound the rest:
//
//   - One outcome decides at most 512 exports. With more, the slice is malformed.
//   - One entry does about 512 loads of purses or control records, five full outcomes, or 128 KiB
//     of the archive and one more slice reopened for cancel requests. From level 5, that last slice
//     leaves room for records that open no other. Beyond that, the node cuts the slice, and applies it in parts.
//   - One peer opens at most 100,000 purses in a generation. A load of a further purse is refused
//     as "overflow". Control records about it do nothing, since it can hold nothing.
//   - One registrar's key opens accounts for, or invites, at most 2,000,000 members. A further
//     order is refused as "overflow". The trustees can appoint a new key.
//   - What has been received of one stream has at most 1,048,576 gaps. A slice that would add one
//     is skipped, and sent again. One that begins the stream or joins what is held is always taken.
//   - One peer's slices write no more than its budget (see docs/operate.md). Beyond that, nodes
//     skip them before the log, and they are sent again.
//   - Only the newest statement of each region is kept, and an older one is ignored. The first
//     rival of the same number is compared with it, and later rivals are ignored.
//
// No limit drops a revocation, a used id, an outcome or a refund, or refuses a cancel. Those are
// kept for ever, a row each.
//
// # Allowances
//
// All value moves by ordinary exports, so it is never spendable in two regions.
//
// # Purses
//
// A purse is a visitor account, opened by the first record that mentions it. It is named by its
// home address and its anchor. The anchor is a hash of its founders, the keys that could spend the
// account when home first mentioned the purse.
//
// Each load and visitor change carries a deed (see package certificate), which holds the founders
// and up to eight links. A link is one of two signed orders:
//
//   - an `add_key`, signed by a key that the purse has admitted and does not know to be revoked;
//   - a `recover`, signed by two of home's serving registrars. It replaces all earlier links.
//
// The purse admits founders and linked keys permanently. A key can spend only if it is admitted and
// home lists it. So a region's checkpoint keys can take a key from a purse, but can never give it
// one.
//
// Home's latest record names the address's current purse. Every other purse is retired: it has no
// keys, and sends home whatever it holds or receives. The allowance passes to the new purse, and so
// does a freeze or closure by the holding region. Home founds a new purse when it needs a ninth
// link, when a load comes back for lack of a key, and when it has forgotten the old purse.
// The same founders name the same purse again. So if all were revoked there, loads come back until
// the account has a new key.
//
// The purses of one address share the ids of the orders that move money or cancel
// an export. Each purse decides any other order anew. The current one's keys may read a
// retired one, and cancel what it sent, unless they were revoked there. Below level 4 both must have had the key.
//
// A retired purse that home names again takes over a freeze or closure too. A freeze of
// a retired purse also freezes the current one, and a thaw of the current one also thaws the retired
// ones. A thaw or closure of a retired purse concerns that one alone.
//
// A purse of level 1 has no anchor. Each region tells its peers where its level 1 records end, and
// such a purse takes any key that those records list. Until it is told, it takes any key that home
// lists in that generation. Afterwards it takes only linked keys. Home retires it at its next load,
// top-up, allowance or recall, or when the pair is restarted. From the switch to level 4, Release
// retires all the rest, a few at a step, and the recalls of level 1 are archived and ignored. One
// that home has forgotten is never retired, and stays spendable.
//
// # A purse's keys
//
// Each load carries the home account's spending keys, and names the revoked ones. Each later key
// change, freeze or thaw is sent as a visitor change, which holds the whole state. A change at
// control index i has rank i+1. A load has rank `keys_as_of`, and says "not frozen". The purse
// adopts any state that ranks at least as high as its own. From the switch to level 4 the state
// says which keys are confined, and those only pay there, and only under a limit.
//
// A key that was revoked, at home or at the purse, stays revoked, unless a thief (see "Stolen
// keys") revoked it. A key that is merely missing from home's first record after a loss of history
// works again when home lists it again. A key that any record has named as revoked does not.
//
// # A purse reports home
//
// From the switch to level 4, a purse that accepts a `revoke_key`, or from level 5 does not know its key, sends home a report with that
// order. The key is then barred at every purse that the address has or gets in that region, unless
// home declines. A cure of home voids a decline, and lifts the bar if home's new keys know
// nothing of the signer. In each new generation, the report is repeated
// if home's visitor change still lists the key, or home has lost history since. The purse that took the order never takes the key back.
//
// Home ignores a report that is not validly signed for the reporting region. It obeys one whose signer
//
//   - may manage the account: it spends, and is not confined; or
//   - could manage it until a revocation, or from level 5 a confinement, and the reported key was the
//     account's beside it. The account must have a purse in the reporting region. A recovery's key is newer
//     than all that it revokes, so no report undoes a recovery.
//
// To obey is to revoke the key, to end its grants (see core_grants.go), and to tell every purse. A key that home never
// had is barred. If no spending key is left, or only confined ones, home freezes the account until two registrars
// recover it. So when two keys revoke each other, one at home and one at a purse, neither acts.
// Home declines any other report of a key that it has not revoked, and restates the purse.
//
// From the switch to level 5, a report gives the rank of the last word that the purse had followed. Home also
// revokes each key that the reported one added after that word, itself or through others, even if it has revoked that one already.
//
// Below level 5 home declines a report of a key that cannot spend, and freezes the account in place of revoking its last.
//
// A purse that a visitor change leaves with no key reports that too. If the account's keys are no
// longer that purse's founders, home founds another on them, and so the old one's money comes home.
//
// # Sending a purse home
//
// A purse goes home by an export, a homecoming. That is ordered at the purse, or requested from
// home by a recall.
//
// A recall has a stamp, and ends the purse's trip. Each load names its trip by the preceding stamp,
// or by the first stamp of home's generation. The purse keeps the highest stamp that it has heard,
// and afterwards refuses any load of an ended trip. Once for each stamp it is swept: it sends home
// its balance, less the loads of later trips. So records may arrive in any order, and home can
// repeat its last recall in every generation. A purse keeps eight open trips, and merges the oldest
// into the next.
//
// From the switch to level 4, a purse that has been recalled or emptied forwards all that it holds or
// receives, until it is loaded again. It stops if home refuses the money, or if its holder cancels the
// order that emptied it. A sweep also leaves what the purse was paid after a load of a later trip. If
// there is such a load, it leaves all that was paid while sweeps had to wait, since corrections come in any order.
//
// A sweep waits while the holding region's registrars have the purse frozen, or while the way home
// is halted. After that region loses history, or home is cured, it waits until the trustees mark
// the pair as reconciled. A homecoming that comes back stranded is owed to the last recall and goes
// again, unless its holder had cancelled it and the purse does not forward. The same holds for a load of an ended trip that a
// correction credits, and for what home pays for a debt that the purse no longer has.
//
// A recall ends a standing allowance. An order at the purse only stops the purse from asking, until later terms.
// An outstanding request is still answered. From level 5 that top-up goes home again, and an empty purse takes the order too.
//
// # Standing allowances
//
// A standing allowance has low and high marks, which go to the holder, and a cap, which stays with
// the payer. A treasury's tops up the holding region's treasury. A request gives the balance away,
// so a treasury asks only while it has an allowance of its own, however small, in force for that
// region. Of several terms, the one with the highest index holds. A member's terms come with a
// visitor change, so that the purse has its keys even if it never needs a grant.
//
//  1. When the balance is below the low mark, and no request is outstanding, the holder asks for
//     high − balance. It looks after new terms, after each spend or refusal for lack of funds,
//     after a grant is credited, and when a request ends that new terms found outstanding. The
//     request's number is its index.
//  2. The payer's region answers once. It grants the least of the amount asked, the high mark, what
//     is left of the cap, and the payer's balance. It declines if that is nothing, if the allowance
//     has ended, or if the account is frozen or closed. A grant must also fit the payer's daily limit,
//     and counts against it. From level 4 that holds for the treasury's, if one officer gave the allowance.
//  3. The request ends when the decline arrives, or when the grant has arrived and has been
//     decided. A grant that is refunded restores the cap.
package ledger
