package record

import (
	"fmt"
	"hash/crc32"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Visit times one phone, from its scan to its home screen. What the phone was told is
// recorded apart, as any client's answers are.
type Visit struct {
	Payer, Payee Account
	Order        order.ID
	// Due is when the schedule wanted the scan. Tapped is when the member had thought for
	// long enough, or zero if the scan failed.
	Due, Tapped Time
	// Sale means that a till waits for the payment, which was not refused.
	Sale       bool
	RoundTrips int
	// WentHome means that the member closed the receipt. Unless the home screen never
	// came, it took Home.
	WentHome, SawHome bool
	Home              time.Duration
}

// A PayeeRead is what an Account was shown on asking about a Payee.
type PayeeRead struct {
	Call
	Account, Payee, Shown Account
	Name                  NameSum
	Open, Elsewhere       bool
}

// A CharterRead is a charter that a page was given. Here is the region that it said the
// node was in, or zero if it was not the network's charter.
type CharterRead struct {
	Account Account
	Here    charter.RegionID
}

// A Drop is a page's feed that a node refused, ended or left silent, between two times.
type Drop struct {
	Region      charter.RegionID
	Node        Node
	From, Until Time
}

// A NameSum stands for a name. That of no name is zero.
type NameSum uint32

// SumOf returns the sum of a name.
func SumOf(name string) NameSum { return NameSum(crc32.ChecksumIEEE([]byte(name))) }

var (
	givenNames  = []string{"Ada", "Bram", "Cora", "Dagny", "Erlend", "Freya", "Gudrun", "Håkon", "Ingrid", "Jessie", "Magnus"}
	familyNames = []string{"Flett", "Isbister", "Linklater", "Mouat", "Rendall", "Sandison", "Tulloch"}
)

// NameOf returns the name that the member at a place of the [Roll] has in a drill with phones.
func NameOf(n int) string {
	return fmt.Sprintf("%s %s %d", givenNames[n%len(givenNames)], familyNames[n%len(familyNames)], n)
}
