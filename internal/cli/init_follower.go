package cli

import (
	"errors"
	"io/fs"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/remote"
	"kestrelsound.coop/islandline/internal/office/survey"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

type initFollowerCommand struct {
	At siteFlag `embed:""`
}

// Run keeps a key that is there already. It has no passphrase, since the follower starts unattended.
func (c initFollowerCommand) Run(s *session) error {
	site, err := c.At.parse()
	if err != nil {
		return err
	}
	path := s.keys.KeyPath(remote.FollowerKey)
	if err := (home.KeyFile{Secret: charter.NewSecret()}).Create(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	key, err := s.keys.ReadKey(remote.FollowerKey)
	if err != nil {
		return err
	}
	if site != "" {
		if err := durable.WriteFile(s.Path(remote.SiteFile), []byte(site+"\n"), 0o600); err != nil {
			return err
		}
	}
	card := remote.FollowerCard{Key: key.Public(), File: home.PublicKeyFile(path)}
	return s.report(card, "The follower's key is %s.\nCopy %s, which is public, to its region's directory in the roll.", card.Key, card.File)
}

// checkFollowerIsFiled keeps a follower that the inventory has from being left out of the charter.
func checkFollowerIsFiled(inventory founding.Inventory, region charter.Region) error {
	if machine, listed := inventory.FollowerOf(region.Name); listed && region.Follower == (charter.Key{}) {
		return failure.Newf("line %d of the inventory has %s, but the region's directory has no follower.pub", machine.Line, machine).
			Hinting(`"islandline init region" fetches it, and "islandline init follower" makes it at that machine's keyboard`)
	}
	return nil
}

// prepareFollowing finds what a new region's follower needs of the office: an operator's key, and the backup keys' public halves.
// What it returns gives those to the running region, unless that has some.
func (s *session) prepareFollowing(region *charter.Region) (begin func() error, err error) {
	if region.Follower == (charter.Key{}) {
		return func() error { return nil }, nil
	}
	grant, err := allowFollowerCommand{}.grant(s, region)
	if err != nil {
		return nil, failure.Newf("%s was not started, since its follower needs %s: %v", region.Name, backup.RecipientsFile, err).
			Hinting(`run "islandline backup key FILE", and repeat this command`)
	}
	s.Region = region.Name
	by, err := s.keys.Officer(keyring.Operator)
	if err != nil {
		return nil, err
	}
	return func() error {
		if slices.ContainsFunc(survey.AskNodes(s.Ctx, by.Client), func(node survey.NodeAnswer) bool { return node.Backups != nil && node.Backups.GrantNumber > 0 }) {
			return nil
		}
		return s.allowFollower(by, grant)
	}, nil
}
