// Package certificate carries value between regions: it writes and verifies
// the streams that one region keeps for another.
//
// A [Stream] is an append-only Merkle log, hashed as RFC 6962 hashes one. Each
// direction has two: one of [Export] records, and one of [Control] records
// that cancel and settle them. A record's canonical bytes are its leaf, which is
// hashed behind a [Salt], so that no proof gives away another record.
//
// A [Checkpoint] names a stream, a size and a root. Three distinct nodes of
// the source sign it.
//
// A [Slice] is a run of records with one proof and one signed checkpoint.
// A certificate is a slice of one export, and its proof is the export's
// RFC 6962 audit path. The newest checkpoint covers all that came before it,
// so a backlog of any length costs three signature checks.
//
// The source appends through a [Frontier] and calls [CutSlice]. Anyone who
// holds the charter calls [Verify], or uses a [Verifier]; a Slice has no
// contents until it has been verified.
//
// A [Statement] of a region's books is signed like a checkpoint, and travels
// alone as a notice.
//
// Every value has one encoding, and decoders refuse any other. The rest of this
// comment gives the bytes, in the notation of docs/formats.md. testdata/vectors.json
// holds bytes that must be accepted, with what they mean, and bytes that must be
// refused. The charter beside it is all that is needed to judge them.
//
// # Streams
//
// From each region to each other there are two streams: exports (kind 0) and control (kind 1). A
// stream is a list of records indexed from 0, hashed as in RFC 6962
// (https://www.rfc-editor.org/rfc/rfc6962#section-2.1): a leaf's hash is that of
// `0x00 salt:[16] leaf`, and a pair's that of `0x01 left right`. Sizes and indexes are at most 2⁶².
// An export's identity is its network, source, destination and index; never its bytes.
//
//	head = size:n root:[32]
//
// After a fork, a restore or a theft of keys, the trustees raise a region's `generation` by one.
// The generation g of the streams between two regions is the sum of theirs, and its indexes begin
// at g × 2³⁶, so that none is ever used again. The leaves below that are never shown: each of the
// largest full subtrees that cover them has a hash of 32 zeros.
//
// Each generation of each stream has a secret of 16 bytes, which its source chooses. The salt of
// the record at an index is that index, as 16 big-endian bytes, encrypted by AES-128 with the
// secret as its key. Consecutive salts are thus the keystream of counter mode. Without its salt,
// nobody can test a guess at a record against any hash.
//
// # Exports
//
//	leaf    = payer:n payee:n amount:n made:n [0x07 id_hash:u32] [details]
//	details = purpose:n deliver_by:n ref:n keys_as_of:n list(key:[32]) memo:bytes [sale:n] [ref_mark:u64 ref_amount:n] [list(key_hash:[8])] [anchor:[16] [trip:n deed limit]] [confined:n] [home_region:n home_account:n]
//
// Accounts fit 32 bits. The amount is from 1 to 2⁶³−1. `made` is in seconds, and fits 63 bits as
// milliseconds. There are at most 16 keys and 256 bytes of memo. The keys were true when the
// source's control stream had the size `keys_as_of`. Details that would be all zeros must be left
// out.
//
// From the switch to level 4, an export that a member's or a treasurer's order makes has `id_hash`,
// which is not zero. It is the first four bytes of the SHA-256 of `"islandline id\n" id:[16]`, or 1
// if they are zero. No details begin with 0x07.
//
// Flags that are added to the purpose say which optional fields are present:
//
//   - Flag 8 is on a payment or refund by a purse. It adds the home address, whose region is not
//     zero.
//   - Flag 16 is on a payment for a till's code, or a refund that has come back and left again. It
//     adds `sale`, which is not zero.
//   - Flag 32 is on a load from an account that has revoked keys. It adds the key hashes, as in a
//     visitor change.
//   - Flag 64 is only on a refund. It adds `ref_mark`, `ref_amount`.
//   - From level 2, flag 128 is on an export that loads a purse or that a purse makes. It adds
//     `anchor`, which is not zero.
//   - From level 4, flag 256 is on a load or a grant that has flag 128, if any of its keys is
//     confined. It adds `confined`, which has a bit set for each such key, the lowest for the first.
//
// An order pays a till's code if its id begins with `"sale"`. The next eight bytes are the sale, or
// 1 if they are zero. A refund's `sale` is the mark that it had when it first left.
//
// `ref_mark` and `ref_amount` are the mark (see "Confirmations") and the amount of the export that
// is repaid. If the mark is zero, both are left out.
//
// After its anchor, a load or a grant has its `trip`, its deed, and the account's daily limit (see
// docs/api.md), which ends at its first zero:
//
//	limit = daily:n [from:n [raised:n]]
//
// The purpose says whom an export credits, and what its `ref` is:
//
//   - 0 payment: it credits the payee.
//   - 1 purse: it credits the payer's visitor account, which the keys may spend.
//   - 2 homecoming: it credits the payee, a purse's home account. Its `ref` is 0; or from a purse
//     of level 1, one more than the `number` of the request that it answers.
//   - 3 grant: it credits as purpose 1 does, or the treasury if it comes from a treasury. Its `ref`
//     is the index of the request it answers, in the reverse control stream.
//   - 4 refund: it credits the payee. Its `ref` is the index of the repaid export, in the reverse
//     stream.
//   - 5 adjustment: it credits the payee, even if it is closed.
//
// An adjustment has its `case` where a refund has `ref_mark`: two names of payments, each
// `source:n number:n mark:u64`.
//
// # Deeds
//
//	deed = list(place:n [key:[32]]) list(link:bytes)
//
// The first list has the purse's founders, at most 16. One who is among the record's own keys is
// given by one more than her first place there, and any other by zero and her key. The anchor is
// the first 16 bytes of the SHA-256 of
// `"islandline purse\n" home_region:n home_account:n list(key:[32])`, with the founders in that
// order. A purse of level 1 has no founders, and its anchor is zero. The links are at most 8 signed
// orders, oldest first, each of at most 384 bytes.
//
// # Control records
//
// A leaf is one byte and the fields below. Of two standing allowances or visitor changes for one
// account, the one with the higher index holds.
//
//   - 1, cancel request: `index:n amount:n root:[32]`, the export stream's root at size index+1.
//   - 2, outcome: `judged:head list(gap:n count:n verdict:n)`.
//   - 3, standing allowance: `account:n low:n high:n number:n ended:flag`.
//   - 4, top-up request: `account:n amount:n drawn:n`, the sum of that account's grants that have
//     ever been credited.
//   - 5, top-up decline: `account:n request:n`.
//   - 6, visitor change: `home:n list(key:[32]) state:n [list(key_hash:[8])]`.
//   - 7, send home: `home:n before:n number:n asked:n may_be_old:flag`.
//   - 8, all restated: nothing more. Every purse that the source knows of has been restated in this
//     generation.
//   - 9, outcome that paid purses: as 2, and then `list(account:n home_region:n home_account:n)`,
//     which is not empty: the payees that are purses.
//   - 10, key history: `home:n list(key:[32])`, at most 48: every spending key that the account has
//     had. A list of 48 is its whole row, keys that only read included, and may lack some.
//   - 11, nothing left: `home:n number:n behind:n`.
//   - 12, recall: `home:n stamp:n anchor:[16]`.
//   - 13, anchored visitor change: `home:n list(key:[32]) anchor:[16] deed limit`, and then the
//     rest of 6.
//   - 14, outcome that paid anchored purses: as 9, with `anchor:[16]` after each purse.
//   - 15, switched: `exports:n`. The source has heard of the switch. Its records of level 1 end
//     here, and at that index of its exports.
//   - 16, cancel request that needs the slice: as 1. From level 4, it follows an outcome that gave a
//     stranded export as credited under a later root, which the source does not have.
//   - 17, visitor change with confined keys: as 13, with `confined:n` after the limit, as in a load.
//   - 18, revocation report: `home:n order:bytes`. A key was revoked at the purse of that account of
//     the destination's, by that signed order of at most 384 bytes.
//   - 19, revocation decline: `home:n report:n key:[32]`. Home will not obey the report at that index.
//   - 20, keyless report: `home:n anchor:[16]`. That purse has no key.
//   - 21, from level 5, revocation report: `home:n heard:n order:bytes`. As 18. `heard` is one more than the
//     rank of home's last word that the purse had followed.
//
// Four of those need more explanation:
//
//   - Visitor change. The state is 0 for open, 1 for frozen, and 2 for open according to fenced
//     books. The last list has at most 48 items, and is left out if it is empty. Each is the start
//     of a revoked key's SHA-256. It lists the keys that could once spend and, if the account's row
//     is full, the read-only ones too.
//   - Send home. Loads of that purse with an index below `before` are to be refused. `asked` is the
//     time of the request at home, or just after that of the purse's last request if that is later.
//   - Nothing left. That request to send the purse home found nothing to send. Unless `behind` is
//     0, the purse's homecoming at index `behind` − 1 was still pending. Home then counts the
//     request as met only if it credits that homecoming.
//   - Recall. It ends every trip of that purse below `stamp`. The stamp is home's generation × 2⁴⁴
//     plus the date in milliseconds, and is above home's last.
//
// Records 16 to 20 need level 4. Records 12 to 15 need level 2, and a region that has switched writes no 7, 10 or 11. A stamp or
// trip is capped at the last value of the generation that home had at that record's index. A new
// generation repeats standing allowances, visitor changes and recalls. `number` is the index of the
// record that first said it.
//
// An outcome judges exports of the reverse stream, as it stood at `judged`. It decides 1 to 512
// exports, in runs. Each starts `gap` indexes after the end of the one before (or after 0), is not
// empty, and ends within `judged`. Verdict 0 is imported. The others are refusals: 1 cancelled, 2
// unknown payee, 3 closed payee, 4 too late, 5 overflow, 6 recalled, 7 stranded, 8 no key, 9
// already paid, 10 already refunded. Each index appears in exactly one outcome, ever.
//
// # Checkpoints
//
// Three distinct nodes of the source sign this text, a C2SP checkpoint
// (https://c2sp.org/tlog-checkpoint) with extension lines, using their checkpoint keys of that
// epoch. The network is in hexadecimal, the root in padded base64, and the other numbers in
// decimal. A control stream has `control` for `exports`.
//
//	islandline/NETWORK/SOURCE/DESTINATION/exports
//	SIZE
//	ROOT
//	epoch EPOCH
//	outages OUTAGES
//
// The last line is there only if the checkpoint lists any outage, and has the bytes of `outages` in
// padded base64. It travels in a compact form, from which a reader writes the text again:
//
//	author     = network:[16] region:n epoch:n
//	quorum     = 3 × (node:n signature:[64])        strictly ascending by node
//	checkpoint = author destination:n kind:n head [outages] quorum        kind has 2 added if outages follow
//	outages    = list(index:n downtime:n)           1 to 16, each number as its rise from the one before
//
// An outage gives the index of the first record that the stream got after its source had been off,
// and the milliseconds that the source had been off in all by then. Once it has ever been off, a
// generation's first record has one too. A checkpoint lists the last 16 of its generation that lie
// below its size.
//
// Spelled out as a signed note, a node's key is named `islandline/REGION/NODE`.
//
// # Slices
//
//	slice = "S" version:u8 checkpoint first:n count:n salt:[16] proof records
//
// A slice holds the 1 to 4,096 records from `first` on, all below the checkpoint's size. It is at
// most 512 KiB, and its leaves together at most 256 KiB. A certificate is a slice of one export. A
// signed refusal is a slice of one outcome. The version is 9 if any control record has the tag 21.
// Otherwise it is 8 if any export has flag 256, or any control
// record is a 17 to 20. Otherwise it is 6 if any export has an `id_hash`, 7 if any control record is a 16, and otherwise 5. A higher one is a newer format and a lower one an older,
// to be refused as such.
//
// If `count` is 1, `salt` is that record's salt. Otherwise it is the stream's secret, from which
// the reader works out each salt. So a slice of several records is for the destination alone, and a
// member is only ever given a slice of one.
//
// The proof is hashes with no count and no directions. To check it:
//
//	row = the hashes of the leaves;  lo = first;  hi = first + count;  width = size
//	while width > 1:
//	    if lo is odd:                 put the proof's next hash before the row;  lo = lo − 1
//	    if hi is odd and hi < width:  put the proof's next hash after the row;   hi = hi + 1
//	    hash the row in pairs; a last hash without a partner moves up as it is
//	    lo = lo / 2;  hi = ⌈hi / 2⌉;  width = ⌈width / 2⌉
//	the row is now one hash, which must be the checkpoint's root
//
// For one record this is RFC 6962's audit path. The hashes met on the way also give the stream's
// root at every size from `first` to `first + count`. Two good slices of one stream that give
// different roots at one size, or different outages where both list them, are evidence of a fork.
//
// Control `records` are `count` × `leaf:bytes`. Export `records` are in columns:
//
//	records = start:n payers payees amounts steps [id_hashes] { gap:n details }
//
// They are packed as follows:
//
//   - A column is `count` numbers in blocks of 64, the last perhaps shorter. A block is a `u8`
//     width, the bit length of its largest number, and then its numbers at that width, least
//     significant bit first, padded with zeros to a whole byte.
//   - `start` is the first export's `made`. Each step is the difference from the `made` before,
//     mapped as a `z` is. The first step is 0.
//   - Only versions 6 and 8 have `id_hashes`, with 0 for an export that has none.
//   - Details run to the end of the slice, in order. `gap` counts the exports without details since
//     the last with them.
//
// # Notices
//
// Notices travel in the clear and verify alone: amendments and statements. A statement is a body
// and a `quorum` of the author's nodes, at most 1 MiB in all. They sign this text:
//
//	islandline/NETWORK/REGION/statement
//	BASE64 OF THE BODY'S HASH
//	epoch EPOCH
//
// # Statements
//
//	body      = "T" 0x05 author number:n made:n issued:n balances:n carried:z loss:z history:[32] list(pair)
//	pair      = peer:n generation:n halted:flag exports_made:n controls_made:n stranded:n waiting:n refused_early:n cap:n
//	            cap_order:bytes                                            at most 2,048
//	            list(epoch:n exports:n controls:n)                         its rotations: at most 16
//	            exports:vouched controls:vouched
//	            exported:tally arrived:tally refunded:tally imported:tally refused:tally
//	            exports_received:intervals controls_received:intervals exports_mark:u64 controls_mark:u64
//	tally     = 0x00 | 0x01 count:n sum:n digest0:u64 digest1:u64        the first if all four are zero
//	intervals = list(gap:n length:n)
//	vouched   = 0x00 | count:n first:n count × root:[12]                 at most 8,192
//	line      = "L" 0x06 author number:n made:n issued:n balances:n carried:z loss:z history:[32] pairs:n place:n pair proof:[32]… quorum
//
// From the switch to level 2 the body begins `"T" 0x06`. The hash that is signed is then of the
// body up to the number of pairs, followed by the root of RFC 6962's tree over the pairs, each
// hashed as a leaf with a salt of zeros. A line has one pair, its place among them, and the hashes
// beside its path from the leaf up. It verifies under the whole statement's signatures. Lines
// travel only on links, in the frame of a notice, and only to the peer that they are about.
//
// A statement is a region's books at one entry of its log. Its pairs ascend by peer, and their
// tallies are of the present generation. `carried` is the net value that came in by closed
// generations and by the trustees' corrections. `history` begins as zeros, and each order that the
// region answers replaces it with the hash of `history | time:u64 | refusal:u8 | the signed order`.
//
//   - Towards the peer: an export is pending until it has `arrived` or is `refunded`. `stranded` is
//     the value still pending from closed generations. A rotation gives the sizes that the streams
//     had when the author's keys of that epoch took over. They ascend by epoch, and are of the
//     present generation. The last is always listed, and an earlier one until the peer has
//     acknowledged all that was written before the next. `vouched` has the first 12 bytes of the
//     SHA-256 of the stream's root and its encoded list of outages (if any), just after each record
//     from `first` on: the oldest that were written before the last rotation and are not
//     acknowledged.
//   - From the peer: the intervals acknowledge its streams. Of the exports received, some are
//     `waiting` under a cap; of the others, some were `refused_early` by a cancel request. A region
//     with very many gaps lists only its first intervals and its last, max(2, ⌊16,384 / pairs⌋) for
//     each stream, and adds the exports that it leaves out to `refused_early`.
//   - `cap_order` is the trustees' signed order for the cap. It is empty at level 2, if there is no
//     cap, and beyond the first 128 that there are.
//   - A stream's mark is the first eight bytes of its root where the last interval ends, or 0 if
//     nothing has come in this generation.
//
// A statement is refused if it lists more intervals than that, names a peer or a generation that
// the charter lacks, or has a number, a size or an index beyond its generation. Its number is above
// its author's generation × 2³⁶.
//
// Each interval starts `gap` after the end of the one before. No length is 0, nor any gap but the
// first.
//
// Adding an export to a tally adds 1 to the count, its amount to the sum, a = mix(mix(index) +
// amount) to the first digest and mix(a + index) to the second, all modulo 2⁶⁴. mix is a step of
// SplitMix64:
//
//	x += 0x9e3779b97f4a7c15;  x = (x ^ x>>30) × 0xbf58476d1ce4e5b9;  x = (x ^ x>>27) × 0x94d049bb133111eb;  x ^ x>>31
//
// # Confirmations
//
// A confirmation (see package recovery) is signed as a statement is, with the word `confirmation` in
// its text. It is not cargo, and travels on a drive as a letter between offices
// (internal/office/recover/letters.go). A file is any number of pages, each preceded by its length. All
// numbers but `mark` are varints.
//
//	page     = 'C' 0x07 network region epoch peer generation outward:flag first end
//	           list(export) list(keys) list(homeward) list(theft) provisional:flag line next_line
//	           partial:flag list(gap_first gap_end) quorum list(slice)
//	export   = index payer payee amount purpose state ref ref_mark sale home_region home_account
//	           payee_home_region payee_home_account purse spent_since refunded by_thief mark:u64
//	keys     = home_account list(key:[32]) frozen:flag owes incomplete:flag list(key_hash:[8]) stopped:flag
//	           list(doubted_key_hash:[8]) doubted_freeze:flag
//	homeward = home_account amount
//	theft    = home_account purse amends spent booked keys_known:flag doubtful:flag began funded unread:flag
//
// An outward page lists what the region exported to the peer, and an inward page what it credited
// from the peer. Each covers the indexes from `first` up to `end`, in order of index and then mark.
// These fields of an export need explaining:
//
//   - `state`: 0 for paid, 1 for in flight, 2 for returned.
//   - `mark`: the first eight bytes of the stream's root at size index+1.
//   - `payee_home`: whose purse the payee is. An outward page has it only for a corrected export.
//   - `purse`: the purse that the export credited, if its home has since been cured of stolen keys.
//   - `spent_since`: what the thief may have spent of it between that credit and the cure.
//   - `refunded`: what the purse has given back of the payment. For a refund that a correction has
//     voided, its whole amount.
//   - `by_thief`: the part that the thief's key gave back. For an export that came back, all of it
//     if he may have sent it.
//
// The list of `keys` covers the accounts numbered from `first` up to `end` that have a purse in the
// pair's other region.
//
//   - An outward page gives the region's own accounts. If the region has ever lost history, it
//     lists the keys that may spend. It gives only `stopped` if the account has since been stopped
//     on this peer's word.
//   - An inward page gives the peer's accounts. It lists the keys that are revoked at each purse,
//     the hashes of up to 31 others that home has named as revoked, and what the purse owes the
//     treasury.
//   - `doubted` holds what only home's void keys said. It has up to 32 hashes, and 32 means that
//     there may be more.
//
// The `homeward` list covers the same accounts. An outward page gives all that has come home from
// each purse. An inward page gives each purse's oldest pending export to its home region, if any.
//
// The list of thefts is on inward pages, and covers the peer's purses with home accounts from
// `first` up to `end`.
//
//   - `spent`: what the thief spent there.
//   - `booked`: what has been booked or refunded for that.
//   - `amends`: how many corrections of its own the purse has had.
//   - `began`, `funded`: the times of his first payment there, and of the last credit before his
//     last.
//   - `unread`: the purse has over 65,536 lines, and he may have had a key. All its credits count
//     as spent, and its sums leave out its lines.
//   - `provisional`: these figures may yet change.
//
// An unread purse's lines are summed in stretches of 65,536, which follow the page in its file. A
// stretch is an inward page whose `line` is not zero. It covers only that home account and that
// theft, for the lines from `line` up to `next_line`. On the last stretch, `next_line` is zero.
//
// Each of a page's slices is preceded by its length, and is outside the signature. On an inward
// page they are the peer's own slices of the credited exports. On an outward page they are the
// peer's outcomes. Each is followed by the exports that it decides, under an unsigned checkpoint of
// the head that it judged.
//
// `partial` marks a page that needed a volume which its region has lost. Its gaps are the runs of
// indexes that it could not read, in ascending order, and it proves nothing about them. It may also
// lack slices, and nothing that it says or omits about a thief's spending counts.
//
// After the switch the version is `0x08`. The third and fourth lists are empty, nothing is said of
// a thief's spending, and these fields come before the quorum:
//
//	for each export: anchor payee_anchor trip date [case]          an anchor is a flag, and then [16] if that is set
//	unreconciled:flag booked
//	list(home_account purse anchor owes collected pending:flag)    the debts of the peer's purses
//	list(payer payee index mark amount)                            the claims on the peer's payers
//
// `date` is when a credited export arrived, or a returned one came back. Only an adjustment has a
// `case`. The two lists are on inward pages, by the accounts' numbers at the peer. `collected` is
// what adjustments have paid of the purse's debts. Two regions that were never restarted confirm
// only these, up to 2³⁶.
//
// Version `0x09` goes on with `id_hash:u32 made:n` for each export, and is used only if some of those
// is not zero. `made` is in milliseconds, and is given only for an export that a correction of level 4 booked.
//
// From the switch to level 5, version `0x0a` goes on with a rank for each of the `keys`, and is used only if some of those is not
// zero. It is one more than the index of the last visitor change that told of a freeze, as a frozen purse heard it or a thawed account's home wrote it.
//
// # Volumes
//
// A region's history is a row of pages, numbered from 1 and cut into volumes. A closed volume is
// the file `store/volumes/NUMBER.vol`, which is the same on every node.
//
//	volume = page* chunk_hash* root
//	page   = content:4092 checksum:u32        CRC-32C of the content, begun from the page's number
//	label  = number:n first_page:n end_page:n root previous
//	seal   = "V" 0x05 author number:n previous root state quorum
//
// There is a `chunk_hash`, a SHA-256, for each MiB of pages, and `root` is the SHA-256 of that
// list. `previous` is the SHA-256 of the label before, or zeros for the first. So a seal stands for
// every earlier volume too. `state` is the SHA-256 of the store's rows at the moment of closing;
// they name the files of used ids by their hashes. Package store says what is in pages and rows.
// The nodes sign this text:
//
//	islandline/NETWORK/REGION/volume
//	NUMBER
//	BASE64 OF THE ROOT
//	previous BASE64
//	state BASE64
//	epoch EPOCH
//
// # What these bytes reveal
//
//   - A certificate shows how many exports its stream held. A refusal shows, by index, the verdict
//     on each export that was decided with it. Each carries only its own record's salt.
//   - A slice of several records carries its stream's secret, and so every salt of that stream and
//     generation. The operators at both ends have it, and so does the thief of a cargo key or a
//     disk. After a cure, new secrets depend on nothing that was stolen.
//   - A statement shows each peer's cap, and its tallies. Two statements reveal the amount, the
//     index and the verdict of a lone payment between them, or of the only one that their reader
//     does not know.
//   - The tallies' digests are not salted. A search finds the separate amounts of two payments at
//     once, and of three or four small ones with effort.
package certificate
