// Package order defines what members, officers and trustees sign.
//
// The signed bytes, an order's content, are:
//
//	"islandline order v1\n"
//	network    16 bytes
//	region      2 bytes, big-endian, as are all fixed-width integers
//	account     4 bytes
//	id         16 bytes
//	era         2 bytes, or zero
//	not after   6 bytes: milliseconds since 1970, or zero
//	seen       the byte 17 and 16 more, or left out
//	kind        1 byte; a relayed payment has 11 in place of 1
//	body       as its type describes
//	generation  4 bytes, left out if zero
//
// A signed order is the content's length as a varint, the content, one byte
// that counts the signatures, and for each a public key and an Ed25519
// signature of the content. Every order has exactly one encoding.
//
// The id belongs to the account. Two signed orders are the same order if their
// content is the same, whoever signed, in whatever generation or era, and whether
// relayed or dated (kind 16) or not, and whatever it has seen. So any of a member's devices may retry, and so may a till. In the treasury
// each officer has ids of their own.
//
// # Rules
//
//   - An order has at most 16 signatures, and its content is at most 256 KiB.
//   - A batch is signed orders, one after another.
//   - The generation is the region's, in the signer's charter. It is left out if it is 0.
//   - The era (see docs/api.md) is 0 unless there is a `not_after`.
//   - Officers and trustees name account 0. There, an id that begins with `"draft"`, a zero byte
//     and a kind may be used only by an order of that kind. So no lone officer can use up a draft's
//     id.
//   - An order's digest is the first 16 bytes of the SHA-256 of its content, with the generation
//     and `seen` left out.
//   - From level 4, kinds 9, 10, 12, 18 and 40, and a freeze, may have a `seen`, which must not be all
//     zeros. See "Late orders" in docs/api.md.
//
// testdata/vectors.json holds orders that must be accepted, and others that must be refused.
//
// # Kinds
//
// The notation is that of docs/formats.md. In a body, an amount is a `u64` from 1 to 2⁵³−1, and a
// time a `u64` before the year 10000. Text is `bytes`: at most 140 of UTF-8, without control
// characters. A list has 1 to 1,024 items.
//
// An account's own keys give these kinds:
//
//   - 1, pay: `region:u16 account:u32 amount deliver_by:time memo:text`.
//   - 2, cancel: `destination:u16 index:u64`. From level 3 a purse may name an export of one that it replaced.
//   - 3, pay_many: `list(account:u32 amount memo:text)`.
//   - 4, refund: `posting:u64 amount memo:text`. From level 4 it is refused, unless it is a retry. Use kind 16.
//   - 5, add_key: `key:[32] rights:u8`, which is 0 for all, 1 to read only, and from level 4, 2 for a confined key.
//   - 6, revoke_key: `key:[32]`.
//   - 7, load_purse: `region:u16 amount`.
//   - 8, send_home: `region:u16`.
//   - 9, standing: `region:u16 cap:amount low:amount high:amount`.
//   - 10, end_standing: `region:u16`.
//   - 11, pay, relayed: as pay. `not_after` must not be 0. No answer to these bytes gives the
//     balance.
//   - 12, set_limit: `daily:u64`, an amount or 0 for none. From level 2.
//   - 13, propose: `title:text`, and then a varint length and up to 255 KiB of signed orders, as in
//     a batch. From level 2. See "Proposals" in docs/api.md.
//   - 14, pay_run: `run:text follows:u64 list(region:u16 account:u32 before:u64 amount memo:text)`.
//     `before` is an amount or 0. A treasury's draft may list 8,192. From level 3. See "Payrolls" in docs/api.md.
//   - 15, confine_key: `key:[32]`, signed by that key. From level 3. See "Daily limits" in docs/api.md.
//   - 16, refund, dated: as refund, and then `received:time`, which must not be 0. It is refused
//     unless that is the time of the line. From level 3.
//   - 18, give_mandate: `payee:u32 name:text cap:amount every:u8`. A name has 1 to 40 bytes. `every` is 1 to 5: a day, a
//     week, a month, a quarter or a year. From level 4, as are the next two. See "Mandates" in docs/api.md.
//   - 19, end_mandate: `payee:u32 name:text`.
//   - 20, collect: `name:text every:u8 period:u32 list(payer:u32 amount)`. Periods follow the calendar in UTC, with weeks
//     from Monday, and period 0 holds 1 January 1970.
//
// These open and look after accounts:
//
//   - 32, open: `list(key:[32] name:text)`.
//   - 33, invite: `invitation:[32] name:text days:u16`. It lasts so many days, or with 0, for ever.
//   - 34, enrol: `key:[32]`. The order's id must be the first 16 bytes of the invitation.
//   - 35, recover: `account:u32 key:[32] replaces:[16]`. `replaces` is the digest of the account's
//     last recovery, or zeros.
//   - 36, freeze: `account:u32 frozen:flag replaces:[16]`. A thaw gives the digest of the account's
//     last freeze, and a freeze gives zeros.
//   - 37, close: `account:u32`.
//   - 38, withdraw: `invitation:[32]`.
//   - 39, set_budget: `account:u32 times:u16`, from 1 to 1,000. Above 1, two registrars sign.
//   - 40, grant_limit: `account:u32 daily:u64`. From level 2.
//   - 41, file_cards: `list(account:u32 number:text phone:text)`. From level 2.
//   - 42, note: `errand:u8 account:u32 text draft:bytes`. Errand 0 is a search, 1 a statement, 2 a
//     recovery and 3 an inheritance. For the last two, the draft is a `recover` with one signature,
//     of up to 512 bytes. A recovery with no draft withdraws the one that waits. From level 2.
//     From level 4, a withdrawal is refused as `superseded` if that one has been carried out.
//   - 43, letters: `list(account:u32 number:u32 key:[32])`. A registrar or a treasurer signs. From level 4.
//   - 44, claim: `account:u32 key:[32] proof:[64]`. The proof is the letter's signature of
//     "islandline claim v1\n", the network, `region:u16`, the account and the key. From level 4.
//   - 45, suspend: `officer:[32] after:u32`. A registrar or a treasurer signs. `after` counts the key's earlier suspensions. From level 4.
//
// The trustees give these:
//
//   - 64, issue: `number:u64 amount`.
//   - 65, set_cap: `source:u16 cap:u64 replaces:[16]`. `replaces` is the digest of the last cap on
//     that source, or zeros.
//   - 66, reconcile: see "Reconciliations".
//   - 67, reconcile with any field of level 2: see "Reconciliations at level 2".
//   - 68, reinstate: `officer:[32] number:u32`. It ends the key's suspension of that number, from 1. From level 4.
//
// # Reconciliations
//
//	body       = fence:time loss:u64 list(account:u32 change:u64) list(correction) list(stop) reason:text replaces:[16]
//	correction = remedy:u8 peer:u16 generation:u32 index:u64 mark:u64 payer:u32 payee:u32 amount:u64 purpose:u8 ref:u64
//	             payer_home:address payee_home:address spent:u64 [ref_mark:u64] [sale:u64] [opened_before:u64]
//	stop       = peer:u16 account:u32 list(key:[32]) list(key_hash:[8]) opened_before:u64 freeze:u8
//
// The loss and the changes are in two's complement. The lists may be empty. There are at most 2,048
// corrections and 96 stops. If the order has a loss or a change, `replaces` is the digest of the
// last reconciliation that had one.
//
// These are the remedies:
//
//   - 1: charges the payer.
//   - 2: credits the payee.
//   - 3: charges the payee.
//   - 4: takes back a forged credit.
//   - 5: takes back a forged refund.
//   - 6, 7: repays, or charges, the purse `payee`. It names no export, and `index` counts the
//     purse's earlier ones.
//   - 8: charges the payer for part of a load that came back. `mark` is the load's, plus the number
//     of the part, from 1.
//   - 9: voids a refund, and has no other purpose. `spent` is all of it if it was never credited.
//
// Adding 32, 64 or 128 to the remedy says that `ref_mark`, `sale` or `opened_before` follows. None
// of them may then be zero. `opened_before` excludes an account that was opened once the region had
// been off for so many milliseconds. A home is zero unless that party was a purse.
//
// `spent` is one of these:
//
//   - the part of a forgery that is not taken back;
//   - the part of a credit for a sale that its payee had refunded;
//   - the part of a forgotten refund that gave back a forgery which the region no longer lists.
//
// A stop revokes up to 16 keys, and 31 more by their hashes. Its `freeze` is 1 to freeze the
// account, or 2 to freeze it until it is recovered. Its `opened_before` is zero, or as above.
//
// # Reconciliations at level 2
//
// Kind 67 has the body of kind 66, then one `extra` for each correction, and then `tail`. After the
// switch, remedies 6 to 9 and a `spent` are refused.
//
//	extra      = flags:u8 [anchor:[16]] [payee_anchor:[16]] [trip:u64] [case] [id_hash:u32] [made:u64]
//	tail       = booked:u64 list(adjustment) list(peer:u16 generation:u32) states_caps:flag list(source:u16 cap:u64)
//	adjustment = kind:u8 account:u32 other:address case amount:u64 advance:u64 refunded:u64
//	case       = payment duplicate_of          each is source:u16 number:u64 mark:u64
//
// Flag 1 waives the charge. Flags 2 to 64 say which of the six fields follow. The last two are the
// export's, and need level 4. `booked` is how many corrections and adjustments the region has made
// at level 2. The list of peers gives the pairs to mark as reconciled.
//
// An order may have up to 512 adjustments (see package recovery), and then has no correction or sum.
// The amount is what `account` pays, in two's complement. These are the kinds of adjustment:
//
//   - 1: settles with `other`.
//   - 2: honours a payment from the treasury.
//   - 3: settles with the supply what a correction of level 1 left.
//   - 4: sets a claim, and moves no money.
//   - 5: waives the case, and moves no money.
//
// A payment is named by its source, index and mark, and a local one by its payee's line. A purse's
// debt is named by source 0 and the two halves of the purse's anchor.
package order
