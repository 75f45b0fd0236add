package cli

import (
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/report"
)

type reportNetworkCommand struct {
	Reports []string `arg:"" help:"Each region's totals.json, or the directory that has it."`
	reportFlags
}

func (c reportNetworkCommand) Run(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	zone, err := c.zone()
	if err != nil {
		return err
	}
	all := make([]report.Totals, len(c.Reports))
	for i, path := range c.Reports {
		if all[i], err = readTotals(path); err != nil {
			return err
		}
	}
	sum, err := report.Sum(s.Charter, zone, all)
	if err != nil {
		return failure.Usagef("%v", err).Hinting("give one report of each region, all made with the same --from, --to and --zone")
	}
	if err := c.fill(sum.Write); err != nil {
		return err
	}
	var p describe.Page
	p.Line("Wrote the reports of %s, %s. Open %s, or the CSV files beside it.", s.Charter.Name, sum.Period(), filepath.Join(c.Out, report.PageFile))
	p.Line("Issued\t%s\nBalances\t%s\nIn flight\t%s", s.Money(sum.Issued), s.Money(sum.Balances), s.Money(sum.InFlight))
	if sum.Loss != 0 || sum.ByHand != 0 {
		p.Line("Booked as lost\t%s\nBooked by hand\t%s", s.Money(sum.Loss), s.Money(sum.ByHand))
	}
	if sum.CorrectedSince != 0 {
		p.Line("Corrected since\t%s", s.Money(sum.CorrectedSince))
	}
	for _, fault := range sum.Faults {
		p.Line("%s", fault)
	}
	if len(sum.Faults) == 0 {
		p.Line("The regions' reports account for the whole supply.")
	}
	if err := s.report(sum, "%s", p.String()); err != nil || len(sum.Faults) == 0 {
		return err
	}
	return failure.Finding
}

func readTotals(path string) (report.Totals, error) {
	if found, err := os.Stat(path); err == nil && found.IsDir() {
		path = filepath.Join(path, report.TotalsFile)
	}
	text, err := home.ReadText(path)
	if err != nil {
		return report.Totals{}, failure.Usagef("%v", err)
	}
	totals, err := report.ReadTotals([]byte(text))
	if err != nil {
		return totals, failure.Usagef("%s: %v", path, err)
	}
	return totals, nil
}
