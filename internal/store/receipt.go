package store

import (
	"encoding/binary"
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
	pay        order.Pay // if body is empty
	body       []byte
	signers    []stubSigner
}

type stubSigner struct {
	order.Signer
	own uint64 // the key's position among the account's, from 1; 0 if it is spelt out
}

// memoOf returns the memo that an order's stub leaves to its cause.
func memoOf(signed *order.Signed) string {
	pay, _ := signed.Body.(order.Pay)
	return pay.Memo
}

func appendStub(to []byte, twin, toCause place, signed *order.Signed, receipt ledger.Receipt, keys []ledger.AccountKey) []byte {
	to = binary.AppendUvarint(append(to, receiptTag), uint64(twin))
	to = binary.AppendUvarint(to, uint64(toCause))
	to = binary.AppendUvarint(to, uint64(signed.Account))
	to = binary.AppendUvarint(append(to, byte(receipt.Refusal)), uint64(receipt.Balance))
	to = binary.AppendUvarint(to, receipt.Number)
	to = binary.AppendUvarint(binary.AppendUvarint(to, uint64(signed.NotAfter)), uint64(signed.Generation))
	if pay, ok := signed.Body.(order.Pay); ok {
		to = binary.AppendUvarint(appendAddress(append(to, 0), pay.To), uint64(pay.Amount))
		to = binary.AppendUvarint(to, uint64(pay.DeliverBy))
	} else {
		to = wire.AppendBytes(to, order.AppendBody(nil, signed.Body))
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
	return to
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
	if s.body = append(s.body[:0], r.Bytes(order.MaxBytes)...); len(s.body) == 0 {
		s.pay = order.Pay{To: readAddress(r), Amount: charter.Amount(r.Uvarint()), DeliverBy: charter.Time(r.Uvarint())}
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

// findReceipt looks for an order among the twins from newest back, taking only
// one that lies before end.
func (r *reader) findReceipt(newest, end place, account charter.AccountID, id order.ID) (ledger.Receipt, *order.Signed, bool) {
	for at := newest; at != 0; {
		var s stub
		record := wire.NewReader(r.bytesAt(at))
		s.read(record, at)
		sound(record, "a receipt")
		if at < end && s.account == account && r.causeAt(s.cause).order == id {
			receipt, signed := r.restore(&s)
			return receipt, signed, true
		}
		at = s.twin
	}
	return ledger.Receipt{}, nil, false
}

// restore puts back what a stub leaves out.
func (r *reader) restore(s *stub) (ledger.Receipt, *order.Signed) {
	cause := r.causeAt(s.cause)
	s.receipt.Time, s.pay.Memo = cause.time, cause.memo
	unsigned := order.Order{
		Network: r.head.network, Region: r.head.region, Generation: s.generation,
		Account: s.account, ID: cause.order, NotAfter: s.notAfter, Body: s.pay,
	}
	if len(s.body) > 0 {
		var err error
		if unsigned.Body, err = order.ParseBody(s.body); err != nil {
			corrupt("order %s: %v", cause.order, err)
		}
	}
	signed, err := unsigned.With()
	if err != nil {
		corrupt("order %s: %v", cause.order, err)
	}
	keys := r.keysOf(s.account)
	for _, signer := range s.signers {
		if signer.own > uint64(len(keys)) {
			corrupt("order %s names key %d of account %d, which has %d", cause.order, signer.own, s.account, len(keys))
		} else if signer.own > 0 {
			signer.Key = keys[signer.own-1].Key
		}
		signed.Signers = append(signed.Signers, signer.Signer)
	}
	return s.receipt, signed
}
