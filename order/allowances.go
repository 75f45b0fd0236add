package order

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// LoadPurse exports value to the account's own travel purse in another region.
type LoadPurse struct {
	Region charter.RegionID
	Amount charter.Amount
}

func (LoadPurse) Kind() Kind { return KindLoadPurse }

func (l LoadPurse) append(to []byte) []byte {
	return appendNumber(appendRegion(to, l.Region), l.Amount)
}

func readLoadPurse(r *wire.Reader) Body {
	return LoadPurse{Region: readRegion(r), Amount: readAmount(r)}
}

// SendHome empties a travel purse into its home account. Either account may
// give the order; Region is where the purse is.
type SendHome struct{ Region charter.RegionID }

func (SendHome) Kind() Kind                { return KindSendHome }
func (s SendHome) append(to []byte) []byte { return appendRegion(to, s.Region) }
func readSendHome(r *wire.Reader) Body     { return SendHome{readRegion(r)} }

// Standing lets another region ask to top up the account's purse there, or for
// a treasury, that region's treasury: up to High whenever it is below Low,
// until Cap has been granted in all. A request gives the balance away, so a treasury
// asks only of a region to which it has given an allowance too, however small.
type Standing struct {
	Region         charter.RegionID
	Cap, Low, High charter.Amount
}

func (Standing) Kind() Kind { return KindStanding }

func (s Standing) append(to []byte) []byte {
	return appendNumber(appendNumber(appendNumber(appendRegion(to, s.Region), s.Cap), s.Low), s.High)
}

func readStanding(r *wire.Reader) Body {
	standing := Standing{Region: readRegion(r), Cap: readAmount(r), Low: readAmount(r), High: readAmount(r)}
	if standing.Low > standing.High {
		r.Fail("the low mark is above the high mark")
	}
	return standing
}

// EndStanding revokes the account's standing allowance in a region.
type EndStanding struct{ Region charter.RegionID }

func (EndStanding) Kind() Kind                { return KindEndStanding }
func (e EndStanding) append(to []byte) []byte { return appendRegion(to, e.Region) }
func readEndStanding(r *wire.Reader) Body     { return EndStanding{readRegion(r)} }
