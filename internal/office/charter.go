package office

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

func (o *Office) SwitchBranch(amendments [][]byte) error {
	if err := o.Papers.Replace(amendments); err != nil {
		return err
	}
	o.Charter = o.Papers.Current
	return o.Papers.Write(o.Path("charter"))
}

// KeepAmendments verifies those of the notices that are amendments or swaps, and adds
// them to the office's charter and its file.
func (o *Office) KeepAmendments(notices ...[]byte) error {
	amendments := slices.DeleteFunc(slices.Clone(notices), func(notice []byte) bool { return !charter.Changes(notice) })
	if err := o.Papers.Amend(amendments...); err != nil || o.Papers.Current == o.Charter {
		return err
	}
	o.Charter = o.Papers.Current
	return o.Papers.Write(o.Path("charter"))
}

func (o *Office) PinInNewDir(c *charter.Charter) error {
	if err := durable.MakeDir(durable.Local, o.Path(), 0o700); err != nil {
		return err
	}
	return o.pin(c)
}

func CheckFingerprint(path string, papers *home.Papers, want charter.Hash) error {
	if got := papers.Current.Fingerprint(); want != (charter.Hash{}) && want != got {
		return failure.Newf("the fingerprint of %s is %s, so it is a counterfeit or another network's", path, got)
	}
	return nil
}

// TakeFirstCharter gives a directory that has no charter one whose fingerprint is named, or was pinned there at its signing.
func (o *Office) TakeFirstCharter(path string, papers *home.Papers, fingerprint charter.Hash) error {
	if err := CheckFingerprint(path, papers, fingerprint); err != nil {
		return err
	}
	if _, err := os.Lstat(o.Path("charter")); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if fingerprint == (charter.Hash{}) && !durable.Exists(o.Path("fingerprint")) {
		return failure.Usagef("there is no charter at %s yet, and anyone can make one", o.Path("charter")).
			Hinting("add --fingerprint, as a trustee gives it, and not whoever brought the file")
	}
	if err := o.PinInNewDir(papers.Current); err != nil {
		return err
	}
	return papers.Write(o.Path("charter"))
}
