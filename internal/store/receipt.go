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

// A stub is a receipt and its signed order as they lie on the tape, without
// what is implied: the network, the region, what the cause says, and those of
// the signers' keys that are the account's own.
type stub struct {
	twin       place // the last receipt before it whose id has the same hash
	cause      place
	account    charter.AccountID
	receipt    ledger.Receipt
	notAfter   charter.Time
	generation uint32
	pay        order.Pay // if bodyBytes is zero
	bodyBytes  int
	body       []byte // unless it is long
	signers    []stubSigner
}

// A body longer than this has a row of its own. On the tape it would swell a page,
// and be read with every posting and receipt that lies beside it.
const longBody = 512

type stubSigner struct {
	order.Signer
	own uint64 // the key's position among the account's, from 1; 0 if it is spelt out
}

// memoOf returns the memo that an order's stub leaves to its cause.
func memoOf(signed *order.Signed) string {
	pay, _ := signed.Body.(order.Pay)
	return pay.Memo
}

// appendStub also returns the order's body, if that is too long to go in.
func appendStub(to []byte, twin, toCause place, signed *order.Signed, receipt ledger.Receipt, keys []ledger.AccountKey) (page, long []byte) {
	to = binary.AppendUvarint(append(to, receiptTag), uint64(twin))
	to = binary.AppendUvarint(to, uint64(toCause))
	to = binary.AppendUvarint(to, uint64(signed.Account))
	to = binary.AppendUvarint(append(to, byte(receipt.Refusal)), uint64(receipt.Balance))
	to = binary.AppendUvarint(to, receipt.Number)
	to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(signed.NotAfter)), uint64(signed.Generation))
	if pay, ok := signed.Body.(order.Pay); ok {
		to = binary.AppendUvarint(appendAddress(append(to, 0), pay.To), uint64(pay.Amount))
		to = binary.AppendUvarint(to, uint64(pay.DeliverBy))
	} else if body := order.AppendBody(nil, signed.Body); len(body) <= longBody {
		to = wire.AppendBytes(to, body)
	} else {
		to = binary.AppendUvarint(to, uint64(len(body)))
		long = body
	}
	to = binary.AppendUvarint(to, uint64(len(signed.Signers)))
	for i := range signed.Signers {
		signer := &signed.Signers[i]
		own := 1 + slices.IndexFunc(keys, func(key ledger.AccountKey) bool { return key.Key == signer.Key })
		if to = binary.AppendUvarint(to, uint64(own)); own == 0 {
			to = append(to, signer.Key[:]...)
		}
		to = append(to, signer.Signature[:]...)
	}
	return to, long
}

func (s *stub) read(r *wire.Reader, at place) {
	tag := r.Byte()
	if s.twin = place(r.Uvarint()); tag != receiptTag || s.twin >= at {
		r.Fail("tag %d and twin %d where a receipt should be", tag, s.twin)
	}
	s.cause = at - place(r.Uvarint())
	s.account = charter.AccountID(r.Uvarint())
	s.receipt = ledger.Receipt{Refusal: ledger.Refusal(r.Byte()), Balance: charter.Amount(r.Uvarint()), Number: r.Uvarint()}
	s.notAfter, s.generation = charter.Time(r.Uvarint()), uint32(r.Uvarint())
	s.bodyBytes = int(min(r.Uvarint(), order.MaxBytes))
	if s.bodyBytes == 0 {
		s.pay = order.Pay{To: readAddress(r), Amount: charter.Amount(r.Uvarint()), DeliverBy: charter.Time(r.Uvarint())}
	} else if s.bodyBytes <= longBody {
		s.body = append(s.body[:0], r.Take(s.bodyBytes)...)
	}
	s.signers = s.signers[:0]
	for range r.Count(r.Len()) {
		signer := stubSigner{own: r.Uvarint()}
		if signer.own == 0 {
			r.Fill(signer.Key[:])
		}
		r.Fill(signer.Signature[:])
		s.signers = append(s.signers, signer)
	}
}

// stubsOf yields the stored receipts of an id that lie before end. It follows the
// chain of receipts whose ids hash alike, from newest back.
func (r *reader) stubsOf(newest, end place, account charter.AccountID, id order.ID) iter.Seq2[*stub, place] {
	return func(yield func(*stub, place) bool) {
		for at := newest; at != 0; {
			var s stub
			record := wire.NewReader(r.bytesAt(at))
			s.read(record, at)
			sound(record, "a receipt")
			if at < end && s.account == account && r.causeAt(s.cause).order == id && !yield(&s, at) {
				return
			}
			at = s.twin
		}
	}
}

// findReceipt returns the newest of those.
func (r *reader) findReceipt(newest, end place, account charter.AccountID, id order.ID, most int) (ledger.Receipt, *order.Signed, bool) {
	for s, at := range r.stubsOf(newest, end, account, id) {
		receipt, signed := r.restoreUpTo(s, at, most)
		return receipt, signed, true
	}
	return ledger.Receipt{}, nil, false
}

// findDecisions returns them all, oldest first.
func (r *reader) findDecisions(newest, end place, account charter.AccountID, id order.ID, most int) (decisions []ledger.Decision) {
	for s, at := range r.stubsOf(newest, end, account, id) {
		var decided ledger.Decision
		decided.Receipt, decided.Order = r.restoreUpTo(s, at, most)
		for _, signer := range r.signersOf(s, id) {
			decided.Signers = append(decided.Signers, signer.Key)
		}
		decisions = append(decisions, decided)
	}
	slices.Reverse(decisions)
	return decisions
}

// restoreUpTo leaves out an order whose body is longer than most.
func (r *reader) restoreUpTo(s *stub, at place, most int) (ledger.Receipt, *order.Signed) {
	if s.bodyBytes > most {
		s.receipt.Time = r.causeAt(s.cause).time
		return s.receipt, nil
	}
	return r.restore(s, at)
}

// restore puts back what a stub leaves out.
func (r *reader) restore(s *stub, at place) (ledger.Receipt, *order.Signed) {
	cause := r.causeAt(s.cause)
	s.receipt.Time, s.pay.Memo = cause.time, cause.memo
	unsigned := order.Order{
		Network: r.head.network, Region: r.head.region, Generation: s.generation,
		Account: s.account, ID: cause.order, NotAfter: s.notAfter, Body: s.pay,
	}
	if s.bodyBytes > longBody {
		s.body = r.rows.get(numberKey(bodySpace, uint64(at)), s.body[:0])
	}
	if s.bodyBytes > 0 {
		var err error
		if unsigned.Body, err = order.ParseBody(s.body); err != nil {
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

func (r *reader) signersOf(s *stub, id order.ID) (signers []order.Signer) {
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
