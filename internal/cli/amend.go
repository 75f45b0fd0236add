package cli

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
)

type amendCommand struct {
	From      string         `arg:"" optional:"" name:"directory" help:"A region's directory in the roll, as the region should now be. With --quorum, the roll itself; with --restart, just the region's name."`
	Reason    string         `required:"" help:"Kept in the charter for ever."`
	Quorum    int            `xor:"what" help:"Replace the trustees with those in the roll, of whom so many decide, and the authority if the roll has another."`
	Restart   bool           `xor:"what" help:"Begin the region's streams afresh, after a restore or a fork."`
	Mend      bool           `xor:"what" help:"End a fork of the charter, once every branch shows the same hash."`
	Branch    []string       `placeholder:"FILE" help:"With --mend: the charter file of another branch, so that its regions' backups can be restored under any."`
	Rival     []charter.Hash `placeholder:"HASH" help:"With --mend: an amendment of a branch whose charter file is lost. A refused restore lists them."`
	Displace  bool           `xor:"what" help:"On a branch of a forked charter: give the region its id, which a region that never ran has here."`
	Held      heldByFlag     `embed:""`
	InflowCap string         `xor:"what" placeholder:"AMOUNT" help:"Set the charter's cap on inflow, and begin every count under it afresh. Do so after each clean audit."`
	Treasury  string         `xor:"what" name:"treasury-limit" placeholder:"AMOUNT" help:"Set the most that one officer alone may spend from a treasury in a day."`
	Stolen    bool           `xor:"what" name:"stolen-keys" help:"Make the region's old checkpoint keys void, and begin its streams afresh. The roll must have five new ones."`
	Since     office.Moment  `name:"stolen-since" placeholder:"DATE" help:"With --stolen-keys: the earliest date or time at which they may have been stolen. Without it, each forgery must be approved by name before it is undone."`
	Fence     charter.Time   `placeholder:"NUMBER" help:"With --restart after a restore: the fence's number, which status shows."`
	// Destroyed is as in oldMachinesFlags.
	Destroyed bool           `help:"With --fence: state that all but two of the old machines are destroyed or in hand, and that none in hand knows more than the backup."`
	Placement placementFlags `embed:""`
	Draft     draftFlags     `embed:""`
}

func (c amendCommand) Run(s *session) (err error) {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	amendment := s.Charter.Next(charter.Amendment{Reason: c.Reason, Fence: c.Fence, Destroyed: c.Destroyed, Mends: c.Mend})
	if !c.Since.Start.IsZero() {
		amendment.StolenSince = charter.Time(c.Since.Start.UnixMilli())
	}
	amendment.Rivals, err = c.rivals(s.Charter)
	if err != nil {
		return err
	}
	roll := c.Placement.roll(s, s.Charter.NetworkLevel())
	switch entry := s.entryFor(home.RegionName(c.From)); {
	case len(c.Held.HeldBy) > 0 && !c.Displace:
		err = failure.Usagef("--held-by goes with --displace")
	case c.Mend:
	case c.InflowCap != "" && c.From != "":
		err = failure.Usagef("the charter's cap is for all regions, so name none").Hinting(`"islandline cap" is for one pair`)
	case c.InflowCap != "":
		amendment.InflowCap, err = parseInflowCap(s.Charter.Currency, c.InflowCap)
	case c.Treasury != "" && c.From != "":
		err = failure.Usagef("the limit is for every treasury, so name no region")
	case c.Treasury != "":
		amendment.TreasuryLimit, err = parseTreasuryLimit(s.Charter.Currency, c.Treasury)
	case c.From == "":
		err = failure.Usagef("name the directory in the roll that is to be written into the charter")
	case c.Quorum != 0:
		amendment.Trustees = new(charter.Trustees)
		*amendment.Trustees, err = s.roll().Trustees(c.From, c.Quorum)
		if err == nil {
			amendment.Authority, err = s.newAuthority(c.From, s.Charter)
		}
	case c.Restart:
		_, err = s.ParseRegion(home.RegionName(c.From))
		entry.Generation++
		amendment.Region = &entry
	case c.Displace:
		entry, err = s.displacing(roll, c.From, c.Held)
		amendment.Region = &entry
	case c.Stolen:
		entry, err = withNewKeys(roll, c.From, entry, s.Charter)
		entry.Generation++
		amendment.Region = &entry
	default:
		entry, err = roll.Region(c.From, entry, []byte(s.Charter.Authority))
		amendment.Region = &entry
	}
	if err != nil {
		return err
	}
	if err := signing.CheckJoinerID(s.Charter, amendment.Region); err != nil {
		return err
	}
	amended, err := s.Charter.Preview(amendment)
	if err != nil {
		return failure.Newf("that amendment would be refused: %v", err)
	}
	if amendment.Region != nil && !c.Stolen { // A thief's swap must not hinder the cure.
		if err := signing.CheckSwapsStand(s.Charter, amended, amendment.Region.ID); err != nil {
			return err
		}
	}
	if amendment.Region != nil && !c.Restart {
		if err := home.CheckAddresses(amendment.Region, s.Charter.Regions); err != nil {
			return failure.Newf("%v", err).Hinting(readdress)
		}
	}
	if c.Fence != 0 && s.survey.RunsUnfenced(amendment.Region.ID) {
		return failure.Newf("%s is not behind a fence, and an amendment that names one would put it there", amendment.Region.Name).
			Hinting("check the region's name. Leave out --fence unless it has just been restored")
	}
	return c.Draft.writeDocument(s, amendment.Draft(), signing.DescribeAmendment(s.Charter, amendment))
}

// rivals returns the amendments that a mend is to name.
func (c amendCommand) rivals(held *charter.Charter) ([]charter.Hash, error) {
	rivals := slices.Clone(c.Rival)
	for _, path := range c.Branch {
		branch, err := home.ReadPapers(path)
		if err != nil {
			return nil, err
		}
		if branch.Current.Hash() != held.Hash() {
			return nil, failure.Newf("%s has the hash %.16s…, and your charter has %.16s…", path, branch.Current.Hash(), held.Hash()).
				Hinting("give each branch the amendments that it lacks, and bring both files up to date")
		}
		rivals = append(rivals, held.RivalsWith(branch.Current)...)
	}
	return rivals, nil
}

// newAuthority returns the roll's authority, if it has one that is not the charter's.
func (s *session) newAuthority(roll string, held *charter.Charter) (string, error) {
	authority, err := s.roll().Authority(roll)
	present, _ := home.DecodeDocument([]byte(held.Authority))
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && string(authority) == string(present):
		return "", nil
	case err != nil:
		return "", err
	}
	for _, region := range held.Regions {
		if hostname, err := home.Hostname(authority, region.Name); err != nil {
			return "", err
		} else if hostname != region.Hostname {
			return "", failure.Newf("the roll's authority would certify %s, and not %s", hostname, region.Hostname).Hinting("make it with the same --domain as the last")
		}
	}
	return string(authority), nil
}

// withNewKeys returns a region as the roll has it, if none of its checkpoint keys is left.
// Nobody can know that a thief who took three did not take the other two.
func withNewKeys(roll home.Roll, dir string, was charter.Region, network *charter.Charter) (charter.Region, error) {
	if len(was.Nodes) == 0 {
		return was, failure.Newf("the charter has no region named %s", filepath.Base(dir))
	}
	is, err := roll.Region(dir, was, []byte(network.Authority))
	if err != nil {
		return is, err
	}
	for _, node := range is.Nodes {
		if old := was.Machine(node.ID); old != nil && old.CheckpointKey == node.CheckpointKey {
			return is, failure.Newf("node %d still has its old checkpoint key. Run islandline rotate on it, and copy its new card to the roll", node.ID)
		}
	}
	return is, nil
}

// entryFor returns the region with that name, or a blank one with the id that the name gives it.
func (s *session) entryFor(name string) charter.Region {
	if region := s.Charter.RegionNamed(name); region != nil {
		return *region
	}
	return charter.Region{ID: s.Charter.JoinerID(name)}
}
