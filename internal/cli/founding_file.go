package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// describeFounding gives each region one line, since nobody could check the keys of forty.
func describeFounding(file *founding.File) string {
	var p page
	c := file.Charter
	describeTerms(&p, c)
	p.line("It founds %s. Ask each one's operator for its check code, which stands for all its addresses and keys:", count(len(c.Regions), "region"))
	p.line("  region\tname\tcheck code\tfirst issue\tofficers")
	for _, region := range c.Regions {
		p.line("  %s\t%q\t%s\t%s\t%s", region.Name, region.Hostname, founding.CheckCode(region), c.Currency.Format(file.SupplyOf(region.ID)), describeOfficers(region))
	}
	for _, region := range c.Regions {
		if region.Follower == (charter.Key{}) {
			p.line("%s has %s.", region.Name, noFollower)
		}
	}
	var latest charter.Time
	for _, issue := range file.Issues {
		latest = max(latest, issue.NotAfter)
	}
	if latest != 0 {
		p.line("It CREATES %s in all. An issue is void if its region has not started by %s.", c.Currency.Format(file.Supply()), when(latest))
	}
	return strings.TrimSuffix(p.String(), "\n")
}

func (s *session) readDraftFounding(text []byte) (draft, error) {
	file, err := founding.Parse(text)
	if err != nil {
		return draft{}, err
	}
	return draft{
		meaning:  describeFounding(file) + "\n" + describeFingerprint(file.Charter),
		entitled: file.Charter.Trustees.Keys,
		sign: func(secret *charter.Secret) ([]byte, error) {
			if err := s.pinInNewDir(file.Charter); err != nil {
				return nil, err
			}
			err := file.Sign(secret)
			return file.Bytes(), err
		},
	}, nil
}

func (s *session) pinInNewDir(c *charter.Charter) error {
	if err := durable.MakeDir(durable.Local, s.path(), 0o700); err != nil {
		return err
	}
	return s.pin(c)
}

// readPapers verifies a charter file, or the charter in a founding file, which it then returns too. "-" is the standard input.
func readPapers(path string) (papers *home.Papers, file *founding.File, err error) {
	var text []byte
	if path != "-" {
		text, err = home.ReadDocument(path)
	} else if text, err = io.ReadAll(os.Stdin); err == nil {
		text, err = home.DecodeDocument(text)
	}
	if err != nil {
		return nil, nil, err
	}
	if founding.IsFile(text) {
		if file, err = founding.Parse(text); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		text = file.Document
	}
	if papers, err = home.OpenPapers(text); err != nil {
		return nil, nil, fmt.Errorf("the charter in %s: %w", path, err)
	}
	return papers, file, nil
}

func checkFingerprint(path string, papers *home.Papers, want charter.Hash) error {
	if got := papers.Current.Fingerprint(); want != (charter.Hash{}) && want != got {
		return failf("the fingerprint of %s is %s, so it is a counterfeit or another network's", path, got)
	}
	return nil
}

// takeFirstCharter gives a directory that has no charter one whose fingerprint is named, or was pinned there at its signing.
func (s *session) takeFirstCharter(path string, papers *home.Papers, fingerprint charter.Hash) error {
	if err := checkFingerprint(path, papers, fingerprint); err != nil {
		return err
	}
	if _, err := os.Lstat(s.path("charter")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if fingerprint == (charter.Hash{}) && !durable.Exists(s.path("fingerprint")) {
		return usagef("there is no charter at %s yet, and anyone can make one", s.path("charter")).
			hinting("add --fingerprint, as a trustee gives it, and not whoever brought the file")
	}
	if err := s.pinInNewDir(papers.Current); err != nil {
		return err
	}
	return papers.Write(s.path("charter"))
}
