package store

import (
	"encoding/binary"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// A storedReceipt is a receipt and its signed order as they lie in the history log, without
// what is implied: the network, the region, what the cause says, and those of
// the signers' keys that are the account's own.
type storedReceipt struct {
	at         place // set only by storedReceipts
	cause      place
	account    charter.AccountID
	receipt    ledger.Receipt
	notAfter   charter.Time
	era        order.Era
	relayed    bool
	generation uint32
	pay        order.Pay // if bodyBytes is zero
	bodyBytes  int
	body       []byte // unless it is long
	bodyAt     place  // if it is
	signers    []storedSigner
}

// A body longer than this is a blob before its receipt, which must fit in a page with
// the most signatures that an order can have.
const longBody = 512

// deadlineBits hold any deadline. Its era lies above them, and costs nothing in an order that names none.
const deadlineBits = 48

type storedSigner struct {
	order.Signer
	own uint64 // the key's position among the account's, from 1; 0 if it is spelt out
}

// memoOf returns the memo that an order's stored receipt leaves to its cause.
func memoOf(signed *order.Signed) string {
	pay, _ := signed.Body.(order.Pay)
	return pay.Memo
}

// toStored leaves the signers to append.
func toStored(signed *order.Signed, receipt ledger.Receipt, cause place) storedReceipt {
	s := storedReceipt{
		cause: cause, account: signed.Account, receipt: receipt,
		notAfter: signed.NotAfter, era: signed.Era, relayed: signed.Relayed, generation: signed.Generation,
	}
	if pay, ok := signed.Body.(order.Pay); ok {
		s.pay = pay
	} else {
		s.body = signed.AppendTerms(nil)
		s.bodyBytes = len(s.body)
	}
	return s
}

func (s *storedReceipt) append(to []byte, at place, signers []order.Signer, keys []ledger.AccountKey) []byte {
	tag := byte(receiptTag)
	if s.relayed {
		tag = relayedReceiptTag
	}
	to = binary.AppendUvarint(append(to, tag), uint64(at-s.cause))
	to = binary.AppendUvarint(to, uint64(s.account))
	to = binary.AppendUvarint(append(to, byte(s.receipt.Refusal)), uint64(s.receipt.Balance))
	to = binary.AppendUvarint(to, s.receipt.Number)
	to = binary.AppendUvarint(to, uint64(s.era)<<deadlineBits|uint64(s.notAfter))
	to = binary.AppendUvarint(to, uint64(s.generation))
	to = binary.AppendUvarint(to, uint64(s.bodyBytes))
	switch {
	case s.bodyBytes == 0:
		to = binary.AppendUvarint(appendAddress(to, s.pay.To), uint64(s.pay.Amount))
		to = binary.AppendUvarint(to, uint64(s.pay.DeliverBy))
	case s.bodyBytes <= longBody:
		to = append(to, s.body...)
	default:
		to = binary.AppendUvarint(to, uint64(at-s.bodyAt))
	}
	to = binary.AppendUvarint(to, uint64(len(signers)))
	for i := range signers {
		signer := &signers[i]
		own := 1 + slices.IndexFunc(keys, func(key ledger.AccountKey) bool { return key.Key == signer.Key })
		if to = binary.AppendUvarint(to, uint64(own)); own == 0 {
			to = append(to, signer.Key[:]...)
		}
		to = append(to, signer.Signature[:]...)
	}
	return to
}

func (s *storedReceipt) read(r *wire.Reader, at place) {
	tag := r.Byte()
	s.relayed = tag == relayedReceiptTag
	if tag != receiptTag && !s.relayed {
		r.Fail("tag %d where a receipt should be", tag)
	}
	s.cause = at - place(r.Uvarint())
	s.account = charter.AccountID(r.Uvarint())
	s.receipt = ledger.Receipt{Refusal: ledger.Refusal(r.Byte()), Balance: charter.Amount(r.Uvarint()), Number: r.Uvarint()}
	deadline := r.Uvarint()
	s.era = order.Era(deadline >> deadlineBits)
	s.notAfter = charter.Time(deadline % (1 << deadlineBits))
	s.generation = uint32(r.Uvarint())
	s.bodyBytes = int(min(r.Uvarint(), order.MaxBytes))
	if s.bodyBytes == 0 {
		s.pay = order.Pay{To: readAddress(r), Amount: charter.Amount(r.Uvarint()), DeliverBy: charter.Time(r.Uvarint())}
	} else if s.bodyBytes <= longBody {
		s.body = append(s.body[:0], r.Take(s.bodyBytes)...)
	} else {
		s.bodyAt = at - place(r.Uvarint())
	}
	s.signers = s.signers[:0]
	for range r.Count(r.Len()) {
		signer := storedSigner{own: r.Uvarint()}
		if signer.own == 0 {
			r.Fill(signer.Key[:])
		}
		r.Fill(signer.Signature[:])
		s.signers = append(s.signers, signer)
	}
}

// storedReceipts yields the stored receipts of an id, oldest first.
func (r *reader) storedReceipts(account charter.AccountID, id order.ID) iter.Seq[*storedReceipt] {
	return func(yield func(*storedReceipt) bool) {
		for _, at := range r.receiptsNear(account, id) {
			s := storedReceipt{at: at}
			record := wire.NewReader(r.bytesAt(at))
			s.read(record, at)
			sound(record, "a receipt")
			if r.causeAt(s.cause).order == id && !yield(&s) {
				return
			}
		}
	}
}

// receiptsNear returns where an account's receipts lie, on the pages that hold an id's.
func (r *reader) receiptsNear(account charter.AccountID, id order.ID) (places []place) {
	var last uint64
	for n := 0; n == 0 || account == charter.Treasury; n++ { // Only officers share ids.
		page := r.pageOf(account, id, n)
		if page == 0 {
			break
		}
		if page == last || page == r.head.history.number && len(r.head.history.open) == 0 {
			continue
		}
		last = page
		start := place(page * pageBytes)
		r.playPage(page, r.bytesAt(start), func(found *record) bool {
			if found.isReceipt && found.stored.account == account {
				places = append(places, found.at)
			}
			return true
		})
	}
	return places
}

func (r *reader) Receipt(account charter.AccountID, id order.ID) (ledger.Receipt, *order.Signed, bool) {
	return r.ReceiptUpTo(account, id, order.MaxBytes)
}

func (r *reader) ReceiptUpTo(account charter.AccountID, id order.ID, most int) (receipt ledger.Receipt, signed *order.Signed, found bool) {
	for s := range r.storedReceipts(account, id) {
		receipt, signed = r.restoreUpTo(s, most)
		found = true
	}
	return receipt, signed, found
}

func (r *reader) Decisions(account charter.AccountID, id order.ID, most int) (decisions []ledger.Decision) {
	for s := range r.storedReceipts(account, id) {
		var decided ledger.Decision
		decided.Receipt, decided.Order = r.restoreUpTo(s, most)
		for _, signer := range r.signersOf(s, id) {
			decided.Signers = append(decided.Signers, signer.Key)
		}
		decisions = append(decisions, decided)
	}
	return decisions
}

// restoreUpTo leaves out an order whose body is longer than most.
func (r *reader) restoreUpTo(s *storedReceipt, most int) (ledger.Receipt, *order.Signed) {
	if s.bodyBytes > most {
		s.receipt.Time = r.causeAt(s.cause).time
		return s.receipt, nil
	}
	return r.restore(s)
}

// restore puts back what a stored receipt leaves out.
func (r *reader) restore(s *storedReceipt) (ledger.Receipt, *order.Signed) {
	cause := r.causeAt(s.cause)
	s.receipt.Time, s.pay.Memo = cause.time, cause.memo
	unsigned := order.Order{
		Network: r.head.network, Region: r.head.region, Generation: s.generation,
		Account: s.account, ID: cause.order, NotAfter: s.notAfter, Era: s.era, Relayed: s.relayed, Body: s.pay,
	}
	if s.bodyBytes > longBody {
		s.body = r.blobAt(s.bodyAt)
	}
	if s.bodyBytes > 0 {
		if err := unsigned.ParseTerms(s.body); err != nil {
			corrupt("order %s: %v", cause.order, err)
		}
	}
	signed, err := unsigned.With()
	if err != nil {
		corrupt("order %s: %v", cause.order, err)
	}
	signed.Signers = r.signersOf(s, cause.order)
	return s.receipt, signed
}

func (r *reader) signersOf(s *storedReceipt, id order.ID) (signers []order.Signer) {
	keys := r.keysOf(s.account)
	for _, signer := range s.signers {
		if signer.own > uint64(len(keys)) {
			corrupt("order %s names key %d of account %d, which has %d", id, signer.own, s.account, len(keys))
		} else if signer.own > 0 {
			signer.Key = keys[signer.own-1].Key
		}
		signers = append(signers, signer.Signer)
	}
	return signers
}
