package payroll

import (
	"context"
	"strings"
)

const archiveDoubt = "Some of this account's last months are in the archive, which is out of reach. This file was compared with every " +
	"payroll, but not with what was paid by hand in those months. Delete any row that was. "

// doWithoutArchive takes the other recent runs from the ledger, which keeps them apart from history.
func (p *Payroll) doWithoutArchive(ctx context.Context, books Books, found *past) error {
	found.lacksLines = true
	read := map[string]bool{p.run: true}
	for _, made := range found.Orders {
		if read[made.Run] || made.Time <= found.began()-runLife || made.Time <= found.began()-Lately && !strings.HasPrefix(made.Run, singleMark) {
			continue
		}
		read[made.Run] = true
		other, err := p.readRun(ctx, books, made.Run)
		if err != nil {
			return err
		}
		found.addOutside(other.inRun)
	}
	return nil
}
