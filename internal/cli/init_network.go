package cli

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

type initNetworkCommand struct {
	List      inventoryArgument  `embed:""`
	Terms     initCharterCommand `embed:""`
	Authority string             `required:"" placeholder:"DIR" help:"Where the authority is kept."`
}

func (c initNetworkCommand) Run(s *session) error {
	inventory, err := c.List.read(s)
	if err != nil {
		return err
	}
	authority, err := c.openAuthority(s)
	if err != nil {
		return err
	}
	if s.Charter, err = c.Terms.draft(s); err != nil {
		return err
	}
	if err := c.checkSameRegions(inventory, s.Charter); err != nil {
		return err
	}
	s.outbox.DraftAt(client.Readiness{Time: charter.TimeOf(time.Now())}) // No region runs yet, to tell its own.
	file := &founding.File{Document: s.Charter.Draft(), Charter: s.Charter}
	for _, region := range s.Charter.Regions {
		if err := checkFollowerIsFiled(inventory, region); err != nil {
			return err
		}
		if err := c.addCertificates(file, authority, inventory.Of(region.Name)); err != nil {
			return err
		}
		if err := c.addIssue(s, file, region.ID, inventory.Rows(region.Name)); err != nil {
			return err
		}
	}
	return c.write(s, file)
}

// openAuthority also files its certificate in the roll, from which amendments are drafted later.
func (c initNetworkCommand) openAuthority(s *session) (*home.Authority, error) {
	authority, err := home.OpenAuthority(s.keys.Safe(c.Authority, true))
	if err != nil {
		return nil, err
	}
	filed, err := s.roll().Authority(c.Terms.Roll)
	if errors.Is(err, fs.ErrNotExist) {
		err = durable.WriteFile(filepath.Join(c.Terms.Roll, home.AuthorityFile), authority.PEM, 0o644)
	} else if err == nil && !bytes.Equal(filed, authority.PEM) {
		err = failure.Usagef("%s has the certificate of another authority than that in %s", c.Terms.Roll, c.Authority)
	}
	return authority, err
}

func (c initNetworkCommand) checkSameRegions(inventory founding.Inventory, drafted *charter.Charter) error {
	for _, region := range drafted.Regions {
		if len(inventory.Of(region.Name)) == 0 {
			return failure.Newf("%s has a region %s, and the inventory does not", c.Terms.Roll, region.Name)
		}
	}
	if missing := slices.DeleteFunc(inventory.Regions(), func(name string) bool { return drafted.RegionNamed(name) != nil }); len(missing) > 0 {
		return failure.Newf("%s has no directory yet for %v", c.Terms.Roll, missing).Hinting(`each region's operator makes it with "islandline init region"`)
	}
	return nil
}

func (c initNetworkCommand) addCertificates(file *founding.File, authority *home.Authority, machines []founding.Machine) error {
	cards, err := cardsOf(home.RegionDir(c.Terms.Roll, machines[0].Region), machines)
	if err != nil {
		return err
	}
	for _, card := range cards {
		certificate, err := authority.Certify(card)
		if err != nil {
			return err
		}
		file.Certificates = append(file.Certificates, certificate)
	}
	return nil
}

func (c initNetworkCommand) addIssue(s *session, file *founding.File, region charter.RegionID, machines []founding.Machine) error {
	at := slices.IndexFunc(machines, func(m founding.Machine) bool { return m.Supply != "" })
	if at < 0 {
		return nil
	}
	amount, err := s.ParseAmount(machines[at].Supply)
	if err != nil {
		return failure.Usagef("%s, line %d: %v", c.List.Inventory, machines[at].Line, err)
	} else if amount == 0 {
		return nil
	}
	issue, err := s.outbox.Draft(region, order.Issue{Number: 1, Amount: amount})
	if err != nil {
		return err
	}
	file.Issues = append(file.Issues, issue)
	return nil
}

// write keeps an earlier file that says the same, with its signatures, and replaces one that nobody has signed.
func (c initNetworkCommand) write(s *session, file *founding.File) error {
	out := c.Terms.Draft
	text, _ := home.ReadDocument(out.Out)
	earlier, err := founding.Parse(text)
	switch {
	case err != nil:
		return out.writeDocument(s, file.Bytes(), signing.DescribeFounding(file))
	case saysTheSame(earlier, file):
		return out.reportKept(s, signing.DescribeFounding(earlier))
	case !bytes.Equal(earlier.Document, earlier.Charter.Draft()):
		return failure.Usagef("%s exists, and holds signatures", out.Out).Hinting("name another file")
	}
	if err := durable.WriteFile(out.Out, file.Bytes(), 0o644); err != nil {
		return err
	}
	return out.reportDraft(s, signing.DescribeFounding(file))
}

func saysTheSame(earlier, file *founding.File) bool {
	same := *file.Charter
	same.Network = earlier.Charter.Network
	return bytes.Equal(same.Draft(), earlier.Charter.Draft()) &&
		!slices.ContainsFunc(same.Regions, func(region charter.Region) bool { return earlier.SupplyOf(region.ID) != file.SupplyOf(region.ID) })
}
