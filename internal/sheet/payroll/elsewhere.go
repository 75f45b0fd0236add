package payroll

import (
	"context"
	"errors"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// An OtherAccount is the payer's in another region: one of its travel purses, or a purse's home. It has runs of its own.
type OtherAccount struct {
	Region charter.RegionID
	// Books are nil if they cannot be reached.
	Books Books
}

// readElsewhere adds what other accounts have paid to what is outside the run. It returns a doubt if some cannot be read.
func (p *Payroll) readElsewhere(ctx context.Context, others []OtherAccount, found *past) (doubt string) {
	var unread []string
	for _, other := range others {
		if other.Books == nil || !p.readOther(ctx, other, found) {
			unread = append(unread, p.network.RegionName(other.Region))
		}
	}
	if len(unread) == 0 {
		return ""
	}
	return "Your account in " + strings.Join(unread, " and ") + " could not be read. If this payroll was run from there, " +
		"its rows may have been paid, though they show as due. Ask the payees, and delete those that were. "
}

func (p *Payroll) readOther(ctx context.Context, other OtherAccount, found *past) (isWhole bool) {
	there, err := p.readRuns(ctx, other.Books)
	if errors.Is(err, ErrNoRuns) || client.CodeOf(err) == client.CodeCannot {
		there, err = newPast(client.RunPage{Now: found.Now, Since: found.Now}), nil
	}
	if err != nil {
		return false
	}
	there.Began = min(there.began(), found.began())
	err = p.readHistory(ctx, other.Books, other.Region, there)
	found.outside = append(found.outside, there.outside...)
	found.addOutside(there.inRun)
	return err == nil && !there.Hidden && !there.lacksLines
}
