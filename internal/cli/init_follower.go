package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	// followerDir is the --dir of the package's unit for the follower.
	followerDir = "/var/lib/islandline-follower"
	// followerKey is the name of its key there, and in the roll.
	followerKey = "follower"
	// siteFile, beside the follower's charter, names its building.
	siteFile = "site"
)

type initFollowerCommand struct {
	At siteFlag `embed:""`
}

type followerCard struct {
	Key  charter.Key `json:"key"`
	File string      `json:"file"`
}

// Run keeps a key that is there already. It has no passphrase, since the follower starts unattended.
func (c initFollowerCommand) Run(s *session) error {
	site, err := c.At.parse()
	if err != nil {
		return err
	}
	path := s.keyPath(followerKey)
	if err := (home.KeyFile{Secret: charter.NewSecret()}).Create(path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	key, err := s.readKey(followerKey)
	if err != nil {
		return err
	}
	if site != "" {
		if err := durable.WriteFile(s.path(siteFile), []byte(site+"\n"), 0o600); err != nil {
			return err
		}
	}
	card := followerCard{key.Public(), home.PublicKeyFile(path)}
	return s.report(card, "The follower's key is %s.\nCopy %s, which is public, to its region's directory in the roll.", card.Key, card.File)
}

// fetchFollowersKey has the follower's machine make its secret, or keep the one that it has.
func (s *session) fetchFollowersKey(machine founding.Machine, into string) error {
	answer, err := s.askMachine(machine, adminProgram, "init", "follower", "--dir", followerDir, "--json")
	if err != nil {
		return err
	}
	var card followerCard
	if json.Unmarshal(answer, &card) != nil || card.Key == (charter.Key{}) {
		return failf("%s answered with no key: %.80q", machine, answer)
	}
	return durable.WriteFile(filepath.Join(into, followerKey+".pub"), fmt.Appendln(nil, card.Key), 0o644)
}

// checkFollowerIsFiled keeps a follower that the inventory has from being left out of the charter.
func checkFollowerIsFiled(inventory founding.Inventory, region charter.Region) error {
	if machine, listed := inventory.FollowerOf(region.Name); listed && region.Follower == (charter.Key{}) {
		return failf("line %d of the inventory has %s, but the region's directory has no follower.pub", machine.Line, machine).
			hinting(`"islandline init region" fetches it, and "islandline init follower" makes it at that machine's keyboard`)
	}
	return nil
}

// launchFollower can be repeated. The follower waits for its region.
func (s *session) launchFollower(machine founding.Machine, file *founding.File) error {
	_, err := s.onMachine(machine, file.Bytes(), adminProgram, "charter", "--from", "-", "--fingerprint", file.Charter.Fingerprint().String(), "--dir", followerDir)
	if err == nil {
		_, err = s.onMachine(machine, nil, "systemctl", "enable", "--quiet", "--now", "islandline-follower")
	}
	return err
}

// prepareFollowing finds what a new region's follower needs of the office: an operator's key, and the backup keys' public halves.
// What it returns gives those to the running region, unless that has some.
func (s *session) prepareFollowing(region *charter.Region) (begin func() error, err error) {
	if region.Follower == (charter.Key{}) {
		return func() error { return nil }, nil
	}
	grant, err := allowFollowerCommand{}.grant(s, region)
	if err != nil {
		return nil, failf("%s was not started, since its follower needs %s: %v", region.Name, backup.RecipientsFile, err).
			hinting(`run "islandline backup key FILE", and repeat this command`)
	}
	s.Region = region.Name
	by, err := s.officer(operator)
	if err != nil {
		return nil, err
	}
	return func() error {
		if slices.ContainsFunc(askNodes(s.ctx, by.Client), func(node nodeAnswer) bool { return node.Backups != nil && node.Backups.GrantNumber > 0 }) {
			return nil
		}
		return s.allowFollower(by, grant)
	}, nil
}
