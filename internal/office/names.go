package office

import (
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/failure"
)

func (o *Office) Money(amount charter.Amount) string { return o.Charter.Currency.Format(amount) }

func (o *Office) ParseAmount(text string) (charter.Amount, error) {
	amount, err := o.Charter.Currency.Parse(text)
	if err != nil {
		return 0, failure.Usagef("%v", err)
	}
	return amount, nil
}

const NewRegionsHint = `"islandline charter" lists the regions, and "islandline charter --update" learns of new ones`

// ParseRegion reads the charter if need be.
func (o *Office) ParseRegion(name string) (*charter.Region, error) {
	if err := o.ReadCharter(); err != nil {
		return nil, err
	}
	if strings.EqualFold(name, o.Region) {
		o.Given.Heed("region")
	}
	region := o.Charter.RegionNamed(name)
	if region == nil {
		return nil, failure.Usagef("the charter has no region %q", name).Hinting(NewRegionsHint)
	}
	return region, nil
}

func (o *Office) RegionName(id charter.RegionID) string {
	if region := o.Charter.Region(id); region != nil {
		return region.Name
	}
	return fmt.Sprint("region ", id)
}

func (o *Office) PeersOf(region charter.RegionID) (peers []charter.RegionID) {
	for _, other := range o.Charter.Regions {
		if other.ID != region {
			peers = append(peers, other.ID)
		}
	}
	return peers
}
