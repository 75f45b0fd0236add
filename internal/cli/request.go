package cli

import (
	"cmp"
	"net"
	"strings"
	"unicode"
	"unicode/utf8"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

type requestCommand struct {
	Amount string          `arg:""`
	For    string          `placeholder:"TEXT" help:"What is sold. The buyer sees it, and it begins the payment's memo."`
	Sale   *sale.Reference `placeholder:"HEX" help:"Eight hexadecimal digits that no other sale of yours has. Default: random."`
	Wallet string          `placeholder:"URL" help:"Where members open the wallet. Default: the region's hostname, at its first node's port."`
}

func (c requestCommand) Run(s *session) error {
	member, err := s.keys.Member()
	if err != nil {
		return err
	}
	asked := sale.Sale{To: charter.Address{Region: member.Region.ID, Account: member.AccountID}, Reference: sale.NewReference()}
	if c.Sale != nil {
		asked.Reference = *c.Sale
	}
	if asked.Amount, err = s.ParseAmount(c.Amount); err != nil {
		return err
	} else if asked.Amount <= 0 {
		return failure.Usagef("a sale is for more than zero")
	}
	item := strings.TrimSpace(c.For)
	if len(asked.Memo(item)) > order.MaxMemoBytes || !utf8.ValidString(item) || strings.ContainsFunc(item, unicode.IsControl) {
		return failure.Usagef("--for is one line of at most %d bytes", order.MaxMemoBytes-len(" "+asked.Memo("")))
	}
	_, port, _ := net.SplitHostPort(member.Region.Nodes[0].API)
	link := asked.Link(s.Charter, cmp.Or(c.Wallet, "https://"+net.JoinHostPort(member.Region.Hostname, port)+"/wallet"), item)
	code := asked.Code(s.Charter)
	return s.report(fields{"sale": asked.Reference.String(), "amount": asked.Amount, "link": link, "code": code},
		"Sale %s asks for %s. The buyer opens\n\n  %s\n\nor types the amount and %s", asked.Reference, s.Money(asked.Amount), link, code)
}
