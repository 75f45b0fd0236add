package signing

import (
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/office/describe"
)

// DescribeFounding gives each region one line, since nobody could check the keys of forty.
func DescribeFounding(file *founding.File) string {
	var p describe.Page
	c := file.Charter
	describeTerms(&p, c)
	p.Line("It founds %s. Ask each one's operator for its check code, which stands for all its addresses and keys:", describe.Count(len(c.Regions), "region"))
	p.Line("  region\tname\tcheck code\tfirst issue\tofficers")
	for _, region := range c.Regions {
		p.Line("  %s\t%q\t%s\t%s\t%s", region.Name, region.Hostname, founding.CheckCode(region), c.Currency.Format(file.SupplyOf(region.ID)), DescribeOfficers(region))
	}
	for _, region := range c.Regions {
		if region.Follower == (charter.Key{}) {
			p.Line("%s has %s.", region.Name, noFollower)
		}
	}
	var latest charter.Time
	for _, issue := range file.Issues {
		latest = max(latest, issue.NotAfter)
	}
	if latest != 0 {
		p.Line("It CREATES %s in all. An issue is void if its region has not started by %s.", c.Currency.Format(file.Supply()), describe.When(latest))
	}
	return strings.TrimSuffix(p.String(), "\n")
}

func (r *Reader) readDraftFounding(text []byte) (draft, error) {
	file, err := founding.Parse(text)
	if err != nil {
		return draft{}, err
	}
	return draft{
		Meaning:  DescribeFounding(file) + "\n" + DescribeFingerprint(file.Charter),
		Entitled: file.Charter.Trustees.Keys,
		Sign: func(secret *charter.Secret) ([]byte, error) {
			if err := r.PinInNewDir(file.Charter); err != nil {
				return nil, err
			}
			err := file.Sign(secret)
			return file.Bytes(), err
		},
	}, nil
}
