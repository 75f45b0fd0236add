package record

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// A Memo stands for a text, so that entries hold no pointers. Zero is no memo.
type Memo uint32

const (
	// Memos from firstSale up are as a till writes them. Those below are invoices.
	firstSale Memo = 1 << 31
	// strange stands for every text that no drill writes.
	strange Memo = math.MaxUint32

	invoicePrefix = "invoice "
)

var wares = []string{"", "Bread", "Two coffees", "Ferry ticket", "Groceries", "Diesel, 20 litres", "Wool", "Fish and chips"}

// SaleMemo returns the memo of a new sale.
func SaleMemo(random *rand.Rand) Memo {
	return firstSale + Memo(random.Uint32N(uint32(strange-firstSale)))
}

// Reference returns that of the sale which a memo names.
func (m Memo) Reference() (reference [4]byte, isSale bool) {
	binary.BigEndian.PutUint32(reference[:], uint32(m))
	return reference, m >= firstSale && m != strange
}

// Text returns what a memo stands for.
func (m Memo) Text() string {
	switch {
	case m == 0:
		return ""
	case m < firstSale:
		return invoicePrefix + strconv.FormatUint(uint64(m), 10)
	}
	return strings.TrimSpace(fmt.Sprintf("%s #%08x", wares[int(m)%len(wares)], uint32(m)))
}

// MemoOf is the inverse of Text.
func MemoOf(text string) Memo {
	if text == "" {
		return 0
	}
	digits := strings.TrimPrefix(text, invoicePrefix)
	base := 10
	if _, sale, found := strings.Cut(text, "#"); found {
		digits = sale
		base = 16
	}
	number, _ := strconv.ParseUint(digits, base, 32)
	if Memo(number).Text() != text {
		return strange
	}
	return Memo(number)
}
