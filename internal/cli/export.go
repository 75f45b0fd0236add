package cli

import (
	"cmp"
	"context"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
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
		return usagef("the certificate and the refusal need a file each")
	}
	payer, err := s.member()
	if err != nil {
		return err
	}
	export, err := payer.Export(s.patience(), payer.account, c.Export)
	if err == nil && c.Wait {
		export, err = awaitSettled(s.patience(), payer.Client, payer.account, c.Export)
	}
	if err != nil {
		return err
	}
	var p page
	p.line("%s to %s, sent %s: %s", s.money(export.Amount), payeeOf(export), when(export.Time), sentence(export.Words))
	type fetch func(context.Context, charter.AccountID, client.ExportID) ([]byte, error)
	for file, fetch := range map[string]fetch{c.Certificate: payer.Certificate, c.Refusal: payer.Refusal} {
		if file == "" {
			continue
		}
		proof, err := fetch(s.patience(), payer.account, c.Export)
		if err != nil {
			return err
		}
		if err := saveNew(file, proof); err != nil {
			return err
		}
		p.line(`Saved %s. "islandline verify" checks it offline, and "islandline submit" hands it in.`, file)
	}
	if err := s.report(export, "%s", &p); err != nil || !c.Wait || export.State != client.ExportRefunded {
		return err
	}
	return exitStatus(exitRefused)
}

func payeeOf(export client.Export) string {
	return cmp.Or(export.Payee, "your purse in "+export.Region)
}

func awaitSettled(ctx context.Context, payer *client.Client, account charter.AccountID, id client.ExportID) (client.Export, error) {
	for {
		export, err := payer.Export(ctx, account, id)
		if ctx.Err() != nil {
			return export, failf("export %s is still on its way", id)
		} else if err != nil || export.State != client.ExportPending && export.State != client.ExportCancelling {
			return export, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

type pendingCommand struct{}

func (pendingCommand) Run(s *session) error {
	payer, err := s.member()
	if err != nil {
		return err
	}
	exports := []client.Export{}
	var p page
	p.line("export\tsent\tamount\tto\t")
	for after, more := (*client.ExportID)(nil), true; more; {
		found, err := payer.PendingExports(s.patience(), payer.account, after)
		if err != nil {
			return err
		}
		for _, export := range found.Exports {
			p.line("%s\t%s\t%s\t%s\t%s", export.ID, when(export.Time), s.money(export.Amount), payeeOf(export), export.Words)
			after = &export.ID
		}
		exports, more = append(exports, found.Exports...), found.More
	}
	if len(exports) == 0 {
		return s.report(exports, "Nothing is on its way.")
	}
	return s.report(exports, "%s", &p)
}

type cancelCommand struct {
	Export client.ExportID `arg:"" help:"Such as 1-2-0, as pay printed it."`
	Order  orderFlags      `embed:""`
}

func (c cancelCommand) Run(s *session) error {
	payer, err := s.member()
	if err != nil {
		return err
	}
	if c.Export.Source != payer.region.ID {
		return usagef("export %s did not leave from %s", c.Export, payer.region.Name)
	}
	return s.sendAndReport(payer, c.Order, order.Cancel{Destination: c.Export.Destination, Index: c.Export.Index},
		"%s will be asked to refuse it. The money returns once it says that it has, unless the payment got there first.",
		s.regionName(c.Export.Destination))
}
