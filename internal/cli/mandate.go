package cli

import (
	"cmp"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/collect"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

type mandateCommand struct {
	Give giveMandateCommand  `cmd:"" help:"Let a payee in your region collect up to a sum in each period, or change those terms."`
	End  endMandateCommand   `cmd:"" help:"Let it collect no more."`
	List listMandatesCommand `cmd:"" help:"Show the mandates that you have given, and what each has taken."`
	Held heldMandatesCommand `cmd:"" help:"Show the mandates that others have given you."`
}

// whichMandate is the arguments that name one.
type whichMandate struct {
	Payee string       `arg:"" help:"The payee's address."`
	Name  string       `name:"for" required:"" placeholder:"NAME" help:"What it is for, as the payee calls it, such as rent."`
	Order outbox.Flags `embed:""`
}

func (w whichMandate) resolve(s *session, member *keyring.Actor) (payee charter.Address, name string, err error) {
	if payee, err = s.keys.ParseAddress(w.Payee); err != nil {
		return payee, "", err
	}
	if payee.Region != member.Region.ID {
		return payee, "", failure.Usagef("%s is in another region, and a mandate holds only within one. Nothing changed.", w.Payee)
	}
	if name, err = order.MandateName(w.Name); err != nil {
		return payee, "", failure.Usagef("%v. Nothing changed.", err)
	}
	return payee, name, nil
}

type giveMandateCommand struct {
	Which whichMandate   `embed:""`
	Cap   string         `arg:"" name:"amount" help:"The most that it may collect in one period."`
	Every order.Interval `required:"" placeholder:"PERIOD" help:"day, week, month, quarter or year."`
}

func (c giveMandateCommand) Run(s *session, member *keyring.Actor) error {
	payee, name, err := c.Which.resolve(s, member)
	limit, badCap := s.ParseAmount(c.Cap)
	if err := cmp.Or(err, badCap); err != nil {
		return err
	}
	return s.sendAndReport(member, c.Which.Order, order.GiveMandate{Payee: payee.Account, Name: name, Cap: limit, Every: c.Every},
		"%s may collect up to %s for %s, once in each %s, beginning with this one. That lasts until you end it, or this key is revoked.",
		s.Charter.FormatAddress(payee), s.Money(limit), name, c.Every)
}

type endMandateCommand struct {
	Which whichMandate `embed:""`
}

func (c endMandateCommand) Run(s *session, member *keyring.Actor) error {
	payee, name, err := c.Which.resolve(s, member)
	if err != nil {
		return err
	}
	err = s.sendAndReport(member, c.Which.Order, order.EndMandate{Payee: payee.Account, Name: name}, "%s can collect no more for %s.", s.Charter.FormatAddress(payee), name)
	if err != nil && failure.Of(err).Code == client.CodeNoMandate {
		return failure.Of(err).Hinting(`"islandline mandate list" shows each one's payee and name`)
	}
	return err
}

type listMandatesCommand struct{}

func (listMandatesCommand) Run(s *session, member *keyring.Actor) error {
	page, err := member.Mandates(s.Patience(), member.AccountID)
	if err != nil {
		return err
	}
	var p describe.Page
	for _, m := range page.Mandates {
		collect.DescribeMandate(&p, s.Office, m.Payee, m)
	}
	return s.report(page, "%s", cmp.Or(p.String(), "The account has given no mandate."))
}

type heldMandatesCommand struct {
	Name string `name:"for" placeholder:"NAME" help:"What they are for. Without it, only the names are listed."`
}

// Run prints each page as it comes, since there may be hundreds.
func (c heldMandatesCommand) Run(s *session, payee *keyring.Actor) error {
	name, err := order.MandateName(c.Name)
	if err != nil && c.Name != "" {
		return failure.Usagef("%v", err)
	}
	for query := (client.MandateQuery{Name: name}); ; {
		page, err := payee.MandatesTo(s.Patience(), payee.AccountID, query)
		if err != nil {
			return err
		}
		var p describe.Page
		if len(page.Names) > 0 {
			p.Line("Add --for and one of these names:\n%s", strings.Join(page.Names, "\n"))
		}
		for _, m := range page.Mandates {
			collect.DescribeMandate(&p, s.Office, strings.TrimSpace(m.Payer+" "+m.PayerName), m)
		}
		if err := s.report(page, "%s", cmp.Or(p.String(), "The account holds no such mandate.")); err != nil || page.Next == "" {
			return err
		}
		query.From = page.Next
	}
}
