// Package recovery works out what a region must book after a restore, a fork or a theft of keys.
//
// It reads the regions' signed [Confirmations] and one region's audited books, and changes nothing.
// [Corrections] compares the confirmations, [Cases] finds what members still owe, and [Round] puts
// both in a [Draft] for the trustees to sign. Package ledger books the drafts, and package audit judges them.
//
// # Corrections
//
// Package ledger specifies generations, fences and the cure for stolen keys. Once a pair has closed
// a generation, either region can sign a confirmation of it. That lists each export which the
// region made, as in flight, paid or returned, and each which it credited. An export is named by
// its index and the mark of its root, since two histories may have used one index. The two
// confirmations are compared export by export:
//
//   - The source's books do not hold it, and the destination credited it: the source charges the
//     payer.
//   - The source holds it as paid, and the destination did not credit it: the destination credits
//     the payee.
//   - The source holds it as returned, and the destination credited it: the destination charges the
//     payee.
//   - The source holds it as in flight: nobody corrects it. It is stranded, and settles by the
//     destination's answer. If that sends it back, a destination that has lost history lists it as [WentBack].
//
// Those are the rules for a region that has forgotten. One whose keys were stolen has forgotten
// nothing, so where it disagrees with what a peer was told in its name, the peer was told a lie:
//
//   - The source's keys were stolen, its books do not hold the export, and the destination credited
//     it: the destination takes it back from the payee.
//   - The destination's keys were stolen, the source holds the export as returned, and the
//     destination credited it: the source takes the refund back from the payer.
//   - The destination's keys were stolen, the source holds the export as paid, and the destination
//     did not credit it: the destination credits the payee.
//
// The charter says which of those rules apply to the exports from before an amendment that raises a
// generation:
//
//   - If the amendment changes checkpoint keys, they may have been forged.
//   - If it keeps the keys, or names a fence, they may have been forgotten.
//   - If the charter says both of an export, the trustees decide any charge. If it says neither of
//     a region, nothing is drafted.
//
// The trustees also decide whether to undo a credit from before the cure's `stolen_since`.
// Otherwise a robbed region could disown any old payment.
//
// A region that has lost a volume from every reachable node confirms with gaps. Exports in either
// region's gaps are not compared.
//
// The trustees order each correction. A region refuses one that it has already made, or that was
// worked out for another generation of the pair. Afterwards the correction counts as the export or
// credit itself, in confirmations and in answers about stranded exports. So the same rules correct
// a later restore at either end. A payment that a correction credits can be refunded, and pays its
// sale. From level 4 a correction also has its export's date and its id's hash, so a charge makes room
// under the cap, and uses up the payer's id again.
//
// If the payee is a purse, the outcome says whose it is, and a correction credits that purse under
// its current number. Any refusals then go in a separate outcome record, since their payers may
// fetch it. A source that has lost the outcome learns whose purse it was from the destination's
// confirmation, and keeps that with its own correction.
//
// # Charges and debts
//
// A correction always moves its whole amount, whatever has been refunded or corrected before. So a
// member's balance less her debt does not depend on the order of corrections.
//
// A charge takes what the account has, then what the treasury has, and books the rest as held
// twice. The treasury does not stand in for forged money.
//
//   - What the account did not pay is its debt, which never lapses. Whatever it receives later goes
//     to the treasury, up to that debt, in two further lines.
//   - What the treasury did not pay is the treasury's debt. Whatever it receives later is
//     destroyed, up to that debt, in one further line, and is no longer held twice. A repayment of
//     forged money is destroyed too.
//   - The trustees may waive a charge. It is then recorded as made, and the treasury bears it.
//
// # Proof
//
// The destination attaches the source's own slices for what it credited. The source attaches the
// destination's own outcomes, with the exports that they decide. So a captured region cannot have a
// member charged or credited for something that was never signed. Nor can a thief have one charged
// under keys that are now void. A correction without such proof is made only if the trustees choose
// to take the peer's word.
//
// A region that was rolled back with no fence may, by rare chance, have given a forgotten account
// number to a new member. So a proved credit, or a proved charge of a payer, gives the forgotten
// history's total downtime, from its own checkpoint. An account that was opened after more downtime
// than that is skipped, and the treasury stands in.
//
// # Stops
//
// A stop is a trustees' order that applies again the revocations and freezes that a region has
// forgotten. It uses what the member's purses remember.
//
// A confirmation lists, for each purse of the peer's members, the revoked keys and whether a closed
// generation left it frozen. A region that has lost history lists the keys that may spend those
// members' accounts. Where the two differ, the stop revokes those keys, and freezes the account if
// it was frozen.
//
// A stop rests on the peer's word, so it is limited:
//
//   - It grants no right, and is drafted only once after each loss.
//   - It is proved only for a member who has a purse with that peer.
//   - It revokes only keys that were named as revoked. A key that is merely absent from a record is
//     kept, since that history may never have had it.
//   - It never takes an account's last key. It freezes the account instead, and a thaw is refused
//     until registrars have recovered it.
//
// A purse is listed as incomplete if it has more than 16 revoked keys, has had 48 keys in all, or
// its home has named more than 31. Its list may then lack the key that matters, so its account too
// is frozen until it is recovered.
//
// A purse that was opened after a revocation never had the key. So every load and visitor change
// also names the account's revoked keys, by short hashes, and those count among the purse's. No
// account may list two keys with the same short hash. The names count even if the load was refused,
// is held under a cap, or came in a slice that halted its stream.
//
// Home may have forgotten the purse itself. The confirmation then proves it by home's own
// signature, on a credited load or else on the last visitor change. If home's keys have ever been
// stolen, a thief's record may have displaced that one. The trustees are then asked about any purse
// that the peer lists.
//
// From level 5 both confirmations give the rank of the last word of a freeze. If home's is no lower than
// the purse's, its books hold that freeze and a later thaw, and no stop freezes the account.
//
// A thaw may come from a history that has forgotten the freeze:
//
//   - Home may say that the account is open from behind a fence. The purse then keeps a freeze from
//     a closed generation, and its confirmation lists the freeze.
//   - Home may say that the account is open after losing history, before anyone has confirmed. The
//     purse then thaws, and its confirmation lists the freeze, until home tells of another.
//   - Home may say that the account is open across any other restart, which may hide a rollback.
//     The purse then thaws, and its confirmation lists the freeze as doubted, and the trustees are
//     asked after home's next loss.
//
// If home tells of such a freeze again, the purse keeps a note of it. After a cure it lists the
// freeze as doubted, since a thief may have told of it, and then thawed it.
//
// Home may lose history before its new keys have spoken of a purse, or even before it has them. The
// confirmation then also gives what the void keys had revoked or frozen until that loss. A stop
// that rests only on void keys, for that or for the proof of the purse, counts as unproved. If the
// account also needs a proved stop, that one covers everything, since there will be no second.
//
// # Cases
//
// Corrections ignore sales, refunds and purses, so they may leave a sale paid twice. A case is what
// is still owed afterwards: a target, less what has been booked. [Cases] computes cases from one
// region's audited backup and its peers' confirmations. So a second run drafts nothing. After
// another loss it drafts the new difference, which may be a reversal. There are four targets:
//
//  1. A payee holds what stands of a payment, less its refunds. Of several payments of one sale, he
//     keeps the one with the smallest remainder. One that he wholly refunded ranks last. A payment
//     that went back as a duplicate stays a duplicate while the other stands.
//  2. A payer has had no more back than she paid. Her own region charges her, and never for more
//     than it saw come back. If a payment is no longer a duplicate, the payee's region lists a
//     claim in its confirmation. If refunds from several histories exceed the payment, only the
//     largest sum of whole refunds that fits in it counts, for both of these targets.
//  3. A purse owes nothing while money that it sent home is uncollected. Home pays the debt that
//     the purse's region confirms, up to the homecomings and returned loads in its own books. No
//     load will repay a purse that is retired or of level 1. For those, the trustees may approve by
//     name as much again as its loads.
//  4. The treasury has made good no more than a thief took. The trustees may honour three things:
//     one forged payment for each sale, a charge that was booked before a cure put its proof in
//     doubt, and what an unlisted key spent from a purse of level 1. A later refund lowers the
//     target.
//
// A case waits while any export that affects it is uncorrected or in flight. A case must be
// approved by name if it rests on another region's word, or if lost history could change it. Any
// case can be waived.
//
// The trustees book a case as an adjustment, which is a forced payment. It is local, or an export
// with its own purpose.
//
//   - It takes no more than its payer holds, plus a signed advance from the treasury.
//   - No freeze, closure or cancel stops it, but caps apply.
//   - It counts against what can be refunded of its payment.
//   - On arrival, it counts only if it comes from the other party to that payment.
//   - After a later loss, it is corrected like any export.
//   - Its draft gives the number of corrections and adjustments so far, and what had been refunded.
//     So a stale draft is refused.
//
// A refund of a sale lets the member pay that sale again. If she has done so and the trader cancels
// the refund, the refund is sent again. A refund that a restart strands returns to him, and becomes
// a case.
//
// A region that has lost history, or whose peer was cured, sends no purse home to that peer until
// the trustees mark the pair as reconciled. The draft that leaves nothing open between them does
// that.
//
// Level 1 has no cases. There, a correction itself allows for refunds, sales and thefts from
// purses, by the previous release's rules, which the files `level1_*.go` keep. What those booked
// stands, and cases finish what they left half done. At level 1 a thief can also give a purse a
// key, so a level 1 confirmation sums what he spent, for the previous release to repay.
package recovery
