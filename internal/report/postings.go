package report

import (
	"strconv"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// PostingsFile has what [Request.Postings] is given.
const PostingsFile = "postings.csv"

// postings writes each line that moved money, in the order of the history. An address and a line's number are its key.
type postings struct {
	*reader
	file *csvFile
}

func newPostings(r *reader) *postings {
	columns := []string{"time", "address", "member_number", "line", "kind", "amount", "balance", "with", "order", "export", "memo"}
	return &postings{r, newCSV(r.Postings, r.Currency, columns)}
}

func (p *postings) add(line *ledger.Posting) error {
	if line.Amount == 0 {
		return nil
	}
	var with, id, export string
	if p.isLoad(line) {
		with = p.ownPurseOn(line.Counterparty.Region)
	} else if line.Counterparty != (charter.Address{}) {
		with = p.Charter.FormatAddress(line.Counterparty)
	}
	if line.Order != (order.ID{}) {
		id = line.Order.String()
	}
	if other := line.Counterparty.Region; other != 0 && other != p.Audit.Region && line.Kind != ledger.Corrected {
		export = p.exportOn(line)
	}
	return p.file.add(
		p.timestamp(line.Time), p.address(line.Account), text(p.local(p.here(line.Account)).Number), strconv.FormatUint(line.Seq, 10),
		line.Kind.String(), line.Amount, line.Balance, with, id, export, text(line.Memo),
	)
}

// exportOn names an export as both its regions do, so that their postings can be joined.
func (p *postings) exportOn(line *ledger.Posting) string {
	source, destination := line.Counterparty.Region, p.Audit.Region
	if line.Kind == ledger.Exported || line.Kind == ledger.Returned {
		source, destination = destination, source
	}
	return p.regionName(source) + "/" + p.regionName(destination) + "/" + strconv.FormatUint(line.Index, 10)
}
