package budget

import (
	"math/rand/v2"
	"testing"

	"kestrelsound.coop/islandline/charter"
)

// BenchmarkPayment is all that the meter does for one, at 100,000 a second from 300,000 accounts.
func BenchmarkPayment(b *testing.B) {
	m := NewMeter(DefaultShareBytes)
	for i := int64(0); b.Loop(); i++ {
		payer := Signer{Account: 1 + rand.N[charter.AccountID](300_000), Times: 1}
		m.NearLimit(payer.Account)
		m.Advance(i / 100)
		m.Charge(payer, Accepted, 260)
	}
}
