package cli

import (
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/signing"
)

type charterCommand struct {
	Update bool   `xor:"source" help:"First fetch the amendments that a region holds: --region, or that of your keys."`
	From   string `xor:"source" placeholder:"FILE" help:"First take the amendments in someone else's charter file. If you have no charter, take that one, or that of a founding file."`

	Fingerprint charter.Hash `placeholder:"HASH" help:"Refuse any other founding charter. Get it from a trustee."`
	// Switch lets a signer follow the other branch of a fork; there is no gain to measure. It is off since a rival
	// chain must never replace one's own unasked. Use it only while mending a fork. See journal/root-of-trust.md.
	Switch bool `help:"If the charter has forked, leave your branch for theirs."`
}

func (c charterCommand) Run(s *session) error {
	theirs, err := c.readTheirs(s)
	if err != nil {
		return err
	}
	if err := s.ReadCharter(); err != nil {
		return err
	}
	if err := office.CheckFingerprint(s.Path("charter"), s.Papers, c.Fingerprint); err != nil {
		return err
	}
	amendments, err := c.offered(s, theirs)
	if err != nil {
		return err
	}
	err = s.KeepAmendments(amendments...)
	if errors.Is(err, charter.ErrForked) && c.Switch {
		err = s.SwitchBranch(amendments)
	} else if mended := fromMendOf(s.Charter, amendments); errors.Is(err, charter.ErrForked) && mended != nil {
		err = s.KeepAmendments(mended...)
	}
	if errors.Is(err, charter.ErrForked) {
		return failure.Newf("%v", err).Hinting(`tell the trustees, and see "A forked charter" in docs/recover.md`)
	}
	if err != nil {
		return err
	}
	held := s.Charter
	return s.report(fields{"charter": held, "amendments": held.Number, "fingerprint": held.Fingerprint(), "hash": held.Hash()},
		"%s\n%s\nAs it stands, its hash is %s.", signing.DescribeCharter(held), signing.DescribeFingerprint(held), held.Hash())
}

func (c charterCommand) readTheirs(s *session) (*home.Papers, error) {
	if c.From == "" {
		return nil, nil
	}
	theirs, _, err := readPapers(c.From)
	if err != nil {
		return nil, err
	}
	return theirs, s.TakeFirstCharter(c.From, theirs, c.Fingerprint)
}

// offered returns another's amendments. Their founding charter never replaces ours.
func (c charterCommand) offered(s *session, theirs *home.Papers) ([][]byte, error) {
	if c.Update {
		return s.survey.RegionsAmendments()
	} else if c.From == "" {
		return nil, nil
	}
	if !theirs.SameFounding(s.Papers) {
		return nil, failure.Newf("%s begins with another charter than yours, so it is a counterfeit or another network's. Nothing was taken from it", c.From)
	}
	return theirs.Documents(), nil
}

// fromMendOf returns the amendments from a mend on, if that mend comes next for held. Another branch's file still
// begins with its rival amendments, but from the mend on it is everybody's. Nothing is verified here.
func fromMendOf(held *charter.Charter, amendments [][]byte) [][]byte {
	for i, signed := range amendments {
		if amendment, err := charter.ReadAmendment(signed); err == nil && amendment.Mends && amendment.Amends == held.Hash() {
			return amendments[i:]
		}
	}
	return nil
}
