package cli

import (
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/keyring"
)

type linksCommand struct {
	Pause  pauseLinks  `cmd:"" help:"Stop using the terminal. Payments go on, and cargo waits."`
	Resume resumeLinks `cmd:"" help:"Use the terminal again."`
}

type linkPeers struct {
	Peers []string `arg:"" optional:"" name:"peer" help:"Only the links to these regions. Default: all."`
}

type (
	pauseLinks  linkPeers
	resumeLinks linkPeers
)

func (c pauseLinks) Run(s *session) error  { return s.setLinks(true, "Paused", c.Peers) }
func (c resumeLinks) Run(s *session) error { return s.setLinks(false, "Resumed", c.Peers) }

func (s *session) setLinks(paused bool, done string, names []string) error {
	officer, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return err
	}
	var peers []charter.RegionID
	for _, name := range names {
		peer, err := s.ParseRegion(name)
		if err != nil {
			return err
		}
		peers = append(peers, peer.ID)
	}
	if err := officer.SetLinks(s.Patience(), paused, peers...); err != nil {
		return err
	}
	which := "every other region"
	if len(names) > 0 {
		which = strings.Join(names, ", ")
	}
	return s.report(fields{"paused": paused, "peers": names}, "%s %s's links to %s.", done, officer.Region.Name, which)
}
