package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

type exportCommand struct {
	Export      client.ExportID `arg:"" help:"Such as 1-2-0, as pay printed it."`
	Wait        bool            `help:"Wait, for as long as --timeout, until it has arrived, which exits 0, or been returned, which exits 3."`
	Certificate string          `placeholder:"FILE" help:"Save its certificate, which anyone may carry to its destination."`
	Refusal     string          `placeholder:"FILE" help:"Save its destination's signed refusal."`
}

func (c exportCommand) Run(s *session) error {
	if c.Certificate != "" && c.Certificate == c.Refusal {
		return failure.Usagef("the certificate and the refusal need a file each")
	}
	payer, err := s.keys.Member()
	if err != nil {
		return err
	}
	export, err := payer.Export(s.Patience(), payer.AccountID, c.Export)
	if err == nil && c.Wait {
		export, err = awaitSettled(s.Patience(), payer.Client, payer.AccountID, c.Export)
	}
	if err != nil {
		return err
	}
	var p describe.Page
	p.Line("%s to %s, sent %s: %s", s.Money(export.Amount), payeeOf(export), describe.When(export.Time), failure.Sentence(export.Words))
	type fetch func(context.Context, charter.AccountID, client.ExportID) ([]byte, error)
	for file, fetch := range map[string]fetch{c.Certificate: payer.Certificate, c.Refusal: payer.Refusal} {
		if file == "" {
			continue
		}
		proof, err := fetch(s.Patience(), payer.AccountID, c.Export)
		if err != nil {
			return err
		}
		if err := saveNew(file, proof); err != nil {
			return err
		}
		p.Line(`Saved %s. "islandline verify" checks it offline, and "islandline submit" hands it in.`, file)
	}
	if err := s.report(export, "%s", &p); err != nil || !c.Wait || export.State != client.ExportRefunded {
		return err
	}
	return failure.Status(failure.Refused)
}

func payeeOf(export client.Export) string {
	return cmp.Or(export.Payee, "your purse in "+export.Region)
}

func awaitSettled(ctx context.Context, payer *client.Client, account charter.AccountID, id client.ExportID) (client.Export, error) {
	for words := "it has not been read"; ; {
		export, err := payer.Export(ctx, account, id)
		if ctx.Err() != nil {
			return export, failure.Newf("export %s is still on its way: %s", id, words)
		} else if err != nil || export.State != client.ExportPending && export.State != client.ExportCancelling {
			return export, err
		}
		words = export.Words
		time.Sleep(100 * time.Millisecond)
	}
}

type pendingCommand struct{}

func (pendingCommand) Run(s *session, payer *keyring.Actor) error {
	accounts, hidden, err := s.keys.ReplacedPurses(payer)
	if err != nil {
		return err
	}
	if hidden {
		fmt.Fprintln(s.Stderr, "islandline: this purse has replaced one that only an older key of yours may read. What that has on its way is not shown.")
	}
	accounts = append(accounts, payer.AccountID)
	isRead := false // of the first of the accounts
	return s.reportPending(func(after *client.ExportID) (page client.ExportPage, err error) {
		for page.More = true; err == nil && page.More && len(page.Exports) == 0; {
			if isRead {
				accounts, after = accounts[1:], nil
			}
			page, err = payer.PendingExports(s.Patience(), accounts[0], after)
			isRead, page.More = !page.More, page.More || len(accounts) > 1
		}
		return page, err
	})
}

// reportPending prints each page as it comes, since a firm may have millions on their way.
// With --json the pages make one array, which a failure leaves unclosed.
func (s *session) reportPending(next func(after *client.ExportID) (client.ExportPage, error)) error {
	var after *client.ExportID
	for more := true; more; {
		found, err := next(after)
		if err != nil {
			if s.JSON && after != nil {
				fmt.Fprintln(s.stdout)
			}
			return err
		}
		if len(found.Exports) == 0 {
			break
		}
		if err := s.printPending(found.Exports, after == nil); err != nil {
			return err
		}
		after = &found.Exports[len(found.Exports)-1].ID
		more = found.More
	}
	if after == nil {
		return s.report([]client.Export{}, "Nothing is on its way.")
	}
	if s.JSON {
		_, err := fmt.Fprintln(s.stdout, "]")
		return err
	}
	return nil
}

func (s *session) printPending(exports []client.Export, first bool) error {
	if s.JSON {
		array, err := json.Marshal(exports)
		if err != nil {
			return err
		}
		if !first {
			array[0] = ','
		}
		_, err = s.stdout.Write(array[:len(array)-1])
		return err
	}
	var p describe.Page
	if first {
		p.Line("export\tsent\tamount\tto\t")
	}
	for _, export := range exports {
		p.Line("%s\t%s\t%s\t%s\t%s", export.ID, describe.When(export.Time), s.Money(export.Amount), payeeOf(export), export.Words)
	}
	return s.print(nil, p.String())
}

type cancelCommand struct {
	Export client.ExportID `arg:"" help:"Such as 1-2-0, as pay printed it."`
	Order  outbox.Flags    `embed:""`
}

func (c cancelCommand) Run(s *session, payer *keyring.Actor) error {
	if c.Export.Source != payer.Region.ID {
		return failure.Usagef("export %s did not leave from %s", c.Export, payer.Region.Name)
	}
	return s.sendAndReport(payer, c.Order, order.Cancel{Destination: c.Export.Destination, Index: c.Export.Index},
		"%s will be asked to refuse it. The money returns once it says that it has, unless the payment got there first.",
		s.RegionName(c.Export.Destination))
}
