package cli

import (
	"bytes"
	"fmt"
	"math"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type initCharterCommand struct {
	Roll     string     `arg:"" type:"existingdir" help:"Holds authority.crt, *trustee*.pub, and a directory for each region with its *.card, follower.pub, *registrar*.pub, *treasurer*.pub and *operator*.pub."`
	Name     string     `required:"" help:"The cooperative's."`
	Currency string     `required:"" placeholder:"CODE" help:"Such as KSD."`
	Decimals int        `default:"2"`
	Quorum   int        `required:"" help:"How many trustees decide."`
	Draft    draftFlags `embed:""`

	InflowCap string            `placeholder:"AMOUNT" help:"Required: the most that any region takes from another, net, until the trustees renew it."`
	Treasury  treasuryLimitFlag `embed:""`
	Placement placementFlags    `embed:""`
	MaxOutage time.Duration     `default:"24h" help:"A region that was off for longer waits for its operator, and one that is restored with --unaccounted waits this long before it spends."`
}

func (c initCharterCommand) Run(s *session) error {
	founding, err := c.draft(s)
	if err != nil {
		return err
	}
	return c.write(s, founding)
}

func (c initCharterCommand) draft(s *session) (*charter.Charter, error) {
	if c.MaxOutage < charter.LeastMaxOutage || c.MaxOutage.Seconds() > math.MaxUint32 {
		return nil, failure.Usagef("--max-outage must be at least %v, and less than 136 years", charter.LeastMaxOutage)
	}
	if isBlank(c.Name) || describe.OneLine(c.Name) != c.Name {
		return nil, failure.Usagef("--name is blank, or has a line break or another control character")
	}
	authority, err := s.roll().Authority(c.Roll)
	if err != nil {
		return nil, err
	}
	founding := &charter.Charter{
		Network: charter.NewNetworkID(), Name: c.Name, Authority: string(authority),
		Currency:         charter.Currency{Code: c.Currency, Decimals: c.Decimals},
		MaxOutageSeconds: uint32(c.MaxOutage.Seconds()),
		Level:            charter.NewestLevel,
	}
	if founding.InflowCap, err = parseInflowCap(founding.Currency, c.InflowCap); err != nil {
		return nil, err
	}
	if founding.TreasuryLimit, err = c.Treasury.resolve(founding.Currency, founding.InflowCap); err != nil {
		return nil, err
	}
	if founding.Trustees, err = s.roll().Trustees(c.Roll, c.Quorum); err != nil {
		return nil, err
	}
	if founding.Regions, err = c.Placement.roll(s, founding.Level).Regions(c.Roll, authority); err != nil {
		return nil, err
	}
	if err := founding.Check(); err != nil {
		return nil, err
	}
	for _, region := range founding.Regions {
		if err := home.CheckAddresses(&region, founding.Regions); err != nil {
			return nil, failure.Newf("%v", err).Hinting(readdress)
		}
	}
	return founding, nil
}

const readdress = `run "islandline init node" again with the right address, or once the node has joined change "public" in its config.json and run "islandline rotate". Then copy its card to the roll`

// write keeps an earlier draft that says the same, with its signatures, and replaces one that nobody has signed.
func (c initCharterCommand) write(s *session, founding *charter.Charter) error {
	document, _ := home.ReadDocument(c.Draft.Out)
	earlier, err := charter.Read(document)
	if err != nil {
		return c.Draft.writeDocument(s, founding.Draft(), signing.DescribeCharter(founding))
	}
	same := *founding
	same.Network = earlier.Network
	switch {
	case bytes.Equal(same.Draft(), earlier.Draft()):
		return c.Draft.reportKept(s, signing.DescribeCharter(earlier))
	case !bytes.Equal(document, earlier.Draft()):
		return failure.Usagef("%s exists, and holds signatures", c.Draft.Out).Hinting("name another file")
	}
	if err := durable.WriteFile(c.Draft.Out, founding.Draft(), 0o644); err != nil {
		return err
	}
	return c.Draft.reportDraft(s, signing.DescribeCharter(founding))
}

func (f draftFlags) reportKept(s *session, meaning string) error {
	return s.report(fields{"file": f.Out, "meaning": meaning},
		"%s\n%s says this already, and is kept with any signatures. For another network, name another file.", meaning, f.Out)
}

func (s *session) roll() home.Roll {
	return home.Roll{PassOver: func(path string) {
		fmt.Fprintf(s.Stderr, "islandline: %s is no key or card, and was passed over.\n", describe.OneLine(path))
	}}
}
