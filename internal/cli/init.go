package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/renewal"
	"kestrelsound.coop/islandline/internal/office/signing"
	"kestrelsound.coop/islandline/internal/office/survey"
)

// The steps of a founding, in order, and then those that they are made of. docs/install.md tells who takes each.
type initCommand struct {
	Region    initRegionCommand    `cmd:"" name:"region" help:"1. Each operator: have the region's machines make their secrets, and gather their cards."`
	Authority initAuthorityCommand `cmd:"" help:"2. The secretary, offline: make the authority that certifies the nodes' APIs."`
	Network   initNetworkCommand   `cmd:"" help:"3. The secretary, offline: draft the charter, certificates and first issues, as one file to sign."`
	Start     initStartCommand     `cmd:"" help:"4. Each operator: install that file on the region's machines, and start them."`

	Node        initNodeCommand        `cmd:"" help:"On one node: make its secrets, and a card for the roll."`
	Follower    initFollowerCommand    `cmd:"" help:"On the backup follower's machine: make its key, for the roll."`
	Charter     initCharterCommand     `cmd:"" help:"Draft only the charter from the roll."`
	Certificate initCertificateCommand `cmd:"" help:"Offline: make a certificate beside each card."`
	Join        initJoinCommand        `cmd:"" help:"On one node: install the charter and its certificate."`
	Found       initFoundCommand       `cmd:"" help:"On one node of a new region, once: found it."`
	Rejoin      initRejoinCommand      `cmd:"" help:"On a stopped node that is shut out, or refuses its disk: set aside what is not its region's."`
}

type homeFlag struct {
	Home string `env:"ISLANDLINE_HOME" required:"" placeholder:"DIR" help:"The node's home directory."`
}

func (f homeFlag) open() (*home.Home, error) { return office.OpenHome(f.Home) }

type initNodeCommand struct {
	Of      string         `arg:"" name:"region"`
	ID      charter.NodeID `arg:"" help:"1 to 5 at first. A replacement takes a number never used before."`
	Address string         `arg:"" help:"HOST:PORT of its API. Its peers use the next port, and other regions the one after."`
	Where   homeFlag       `embed:""`
	Mark    markFlags      `embed:""`
	At      siteFlag       `embed:""`
}

func (c initNodeCommand) Run(s *session) error {
	public, err := home.ParseAddresses(c.Address)
	if err != nil {
		return failure.Usagef("%v", err)
	}
	if err := charter.CheckRegionName(c.Of); err != nil {
		return failure.Usagef("no region can be called %q: %v", c.Of, err)
	}
	if c.ID == 0 || c.ID > charter.MaxNodeID {
		return failure.Usagef("a node's number is from 1 to %d", uint64(charter.MaxNodeID))
	}
	if err := office.CheckOwner(c.Where.Home); err != nil {
		return err
	}
	config := home.Config{Region: c.Of, Node: c.ID, Public: public}
	if config.Site, err = c.At.parse(); err != nil {
		return err
	}
	if config.MarkDir, err = c.Mark.choose(c.Where.Home); err != nil {
		return err
	}
	h, err := home.Create(c.Where.Home, config)
	if errors.Is(err, fs.ErrExist) {
		h, err = c.again(s, config)
	}
	if err != nil {
		return err
	}
	fmt.Fprintln(s.Stderr, describeMark(h.Config))
	return s.reportCard(h)
}

// again keeps a node's secrets and settings. Until it has joined, it takes a corrected address.
func (c initNodeCommand) again(s *session, config home.Config) (*home.Home, error) {
	h, err := home.Open(c.Where.Home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isSameNode := err == nil && h.Config.Region == config.Region && h.Config.Node == config.Node
	hasJoined := isSameNode && office.Exists(h.CharterFile())
	if hasJoined && h.Config.Public == config.Public && cmp.Or(config.Site, h.Config.Site) == h.Config.Site && cmp.Or(config.MarkDir, h.Config.MarkDir) == h.Config.MarkDir {
		fmt.Fprintf(s.Stderr, "%s has joined its network, and is left as it is.\n", h.Dir)
		return h, nil
	}
	if !isSameNode || hasJoined {
		return nil, failure.Usagef("%s already holds a node's secrets, which are never replaced", c.Where.Home).
			Hinting("this step can be repeated for the same region and number, and once the node has joined, only with nothing changed. A home that has not joined can be deleted")
	}
	h.Config.Public, h.Config.MarkDir = config.Public, cmp.Or(config.MarkDir, h.Config.MarkDir)
	h.Config.Site = cmp.Or(config.Site, h.Config.Site)
	fmt.Fprintf(s.Stderr, "%s was made before, and keeps its secrets. Its address is %s.\n", h.Dir, config.Public.API)
	return h, h.Save()
}

func (s *session) reportCard(h *home.Home) error {
	card, err := h.Card()
	if err != nil {
		return err
	}
	return s.report(card, "The node's keys are: checkpoint %.16s…, TLS %.16s…, cargo %.16s…\nCopy %s, which is public, to %s/%d.card in the roll.",
		card.Node.CheckpointKey, card.Node.TLSKey, card.Node.CargoKey, h.CardFile(), card.Region, card.Node.ID)
}

type initAuthorityCommand struct {
	In     string `arg:"" name:"directory" help:"Where to keep it, away from every node."`
	Domain string `required:"" help:"Each region's hostname is its name under this, such as kestrel.internal."`
	// NoPassphrase saves a prompt. It is off since whoever copies the file could then pass for any node to every phone.
	// Use it in a rehearsal. See journal/officers-laptops.md.
	NoPassphrase bool `env:"ISLANDLINE_NO_PASSPHRASE" help:"Keep the secret in the clear, unless --passphrase-file is given too."`
}

func (c initAuthorityCommand) Run(s *session) error {
	domain, err := home.ParseDomain(c.Domain)
	if err == nil {
		_, err = home.ParseDomain(longestPrefix + domain)
	}
	if err != nil {
		return failure.Usagef("--domain: %v", err).Hinting("give a name such as kestrel.internal, of up to %d characters", 253-len(longestPrefix))
	}
	safe := s.keys.Safe(c.In, c.NoPassphrase && !s.Given.Has("passphrase-file"))
	_, err = home.CreateAuthority(safe, "Islandline at "+domain, domain)
	if errors.Is(err, fs.ErrExist) {
		err = c.again(s, safe, domain)
	}
	if err != nil {
		return err
	}
	file := filepath.Join(c.In, home.AuthorityFile)
	return s.report(fields{"file": file}, "The authority can certify names under %s and no others.\nCopy %s, which is public, into the roll.", domain, file)
}

// longestPrefix is the most that a node's name adds to the domain.
var longestPrefix = fmt.Sprintf("node%d.%s.", uint64(charter.MaxNodeID), strings.Repeat("r", 24))

func (c initAuthorityCommand) again(s *session, safe home.Safe, domain string) error {
	authority, err := home.OpenAuthority(safe)
	if err != nil {
		return err
	}
	if held, _ := home.Hostname(authority.PEM, "REGION"); held != "REGION."+domain {
		return failure.Usagef("%s already holds an authority, for %s, which is never replaced", c.In, held).Hinting("name another directory")
	}
	fmt.Fprintf(s.Stderr, "The authority in %s was made before, and is kept. For a new one, name another directory.\n", c.In)
	locked, err := safe.Lock()
	if locked && err == nil {
		fmt.Fprintln(s.Stderr, "Its secret now has the passphrase. Destroy any older copy of it.")
	}
	return err
}

type initCertificateCommand struct {
	Cards     []string `arg:"" name:"card"`
	Authority string   `required:"" placeholder:"DIR" help:"Where the authority is kept."`
}

func (c initCertificateCommand) Run(s *session) error {
	authority, err := home.OpenAuthority(s.keys.Safe(c.Authority, true))
	if err != nil {
		return err
	}
	made, err := renewal.Certify(authority, c.Cards)
	for _, one := range made {
		s.report(fields{"file": one.File}, "%s is for node %d of %s.", one.File, one.Card.Node.ID, one.Card.Region)
	}
	return err
}

type initJoinCommand struct {
	Charter     string              `arg:"" help:"The signed charter, with any amendments, or the founding file. - is the standard input."`
	Certificate string              `arg:"" optional:"" help:"This node's, from the authority. Default: the one that it has, or else that in the founding file."`
	Fingerprint charter.Hash        `placeholder:"HASH" help:"Refuse any other founding charter. Get it from a trustee, and not from whoever brought the file."`
	Lineage     consensus.ClusterID `placeholder:"LINEAGE" help:"For a node that joins a running region: the region's, as its last backup names it. Default: the one that its nodes agree on, unless they are fenced."`
	Where       homeFlag            `embed:""`
}

func (c initJoinCommand) Run(s *session) error {
	h, err := c.Where.open()
	if err != nil {
		return err
	}
	papers, file, err := readPapers(c.Charter)
	if err != nil {
		return err
	}
	fingerprint := papers.Current.Fingerprint()
	if err := office.CheckFingerprint(c.Charter, papers, c.Fingerprint); err != nil {
		return err
	}
	certificate, err := c.certificate(h, file)
	if err != nil {
		return err
	}
	if err := h.Join(papers, certificate); errors.Is(err, charter.ErrForked) {
		return failure.Newf("%s is a rival to this node's charter, so nothing was installed: %v", c.Charter, err).
			Hinting("former trustees can sign one, so tell the present ones. Only if they say that this node's is the wrong branch, move %s aside", h.CharterFile())
	} else if err != nil {
		return err
	}
	lineage, err := s.survey.JoinLineage(h, c.Lineage)
	if err != nil {
		return err
	}
	role, next := "node", survey.DescribeLineage(lineage)
	if isSpare(papers.Current, h) {
		role, next = "spare", "Start it, and leave it running. It learns its lineage when it is swapped in."
	}
	return s.report(fields{"network": papers.Current.Network, "fingerprint": fingerprint, "lineage": lineage},
		"This is %s %d of %s, in %q.\n%s\n%s", role, h.Config.Node, h.Config.Region, papers.Current.Name, next, signing.DescribeFingerprint(papers.Current))
}

func isSpare(held *charter.Charter, h *home.Home) bool {
	region := held.RegionNamed(h.Config.Region)
	return region != nil && region.Spare(h.Config.Node) != nil
}

// certificate keeps the one that a node has, which may be newer than its founding's.
func (c initJoinCommand) certificate(h *home.Home, file *founding.File) ([]byte, error) {
	certificate, err := home.ReadDocument(cmp.Or(c.Certificate, h.CertificateFile()))
	switch {
	case c.Certificate != "" || !errors.Is(err, os.ErrNotExist):
		return certificate, err
	case file != nil:
		return h.OwnCertificate(file.Certificates)
	}
	return nil, failure.Usagef("this node has no certificate yet").Hinting(`name the one that "islandline init certificate" made for it, after the charter`)
}

type initFoundCommand struct {
	Without []charter.NodeID `placeholder:"NODE" help:"A founder that cannot start. Name it to all the others; it joins later."`
	Held    heldByFlag       `embed:""`
	Where   homeFlag         `embed:""`
}

func (c initFoundCommand) Run(s *session) error {
	h, err := c.Where.open()
	if err != nil {
		return err
	}
	const rejoin = `start it with "islandline node": a node with no data catches up from the others. If it has no lineage, first repeat "islandline init join"`
	if running, err := s.survey.RegionRuns(h); err != nil {
		return err
	} else if isSpare(s.Charter, h) {
		return failure.Newf("this machine is a spare, and only nodes found a region").Hinting(`start it with "islandline node", and leave it running`)
	} else if running {
		return failure.Newf("%s is already running, so it cannot be founded", h.Config.Region).Hinting(rejoin)
	}
	if entry := s.Charter.RegionNamed(h.Config.Region); s.Charter.MayBeDisplaced(entry.ID) {
		if err := c.Held.checkMajority(s, entry); err != nil {
			return err
		}
	}
	switch err := h.Found(c.Without...); {
	case errors.Is(err, home.ErrFounded), errors.Is(err, home.ErrSuccessor):
		return failure.Newf("%v", err).Hinting(rejoin)
	case errors.Is(err, home.ErrRestoring):
		return failure.Newf("%v", err).Hinting(`repeat "islandline backup restore --whole-region", which takes --without too`)
	case err != nil:
		return err
	}
	return s.report(fields{"founded": h.Config.Region}, `Founded. %s opens once all its founders run "islandline node".`, h.Config.Region)
}
