package cli

import (
	"errors"
	"io/fs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/order"
)

type enrolCommand struct {
	Invitation string `arg:"" help:"As the registrar gave it."`
	Name       string `arg:"" optional:"" default:"me" help:"A name for your new key."`
}

func (c enrolCommand) Run(s *session) error {
	region, secret, err := s.parseInvitation(c.Invitation)
	if err != nil {
		return err
	}
	invited, err := s.keys.Actor(keyring.Key{KeyFile: home.KeyFile{Secret: secret}}, charter.Address{Region: region.ID, Account: charter.Treasury})
	if err != nil {
		return err
	}
	fresh := home.KeyFile{Secret: charter.NewSecret()}
	if s.PassphraseFile != "" {
		if fresh, err = s.keys.Lock(fresh, s.PassphraseFile); err != nil {
			return err
		}
	}
	// The key is kept first and the id is fixed, so trying again is safe.
	err = fresh.Create(s.keys.KeyPath(c.Name))
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	key, err := s.keys.ReadKey(c.Name)
	if err != nil {
		return err
	} else if key.Account != "" {
		return failure.Usagef("the key %s already has the account %s", key.Name, key.Account).Hinting("give another name after the invitation")
	} else if s.PassphraseFile != "" && key.Locked == nil {
		return failure.Usagef("the key %s exists, and has no passphrase", key.Name).Hinting(`lock it first with "islandline key passphrase"`)
	}
	receipt, err := s.outbox.Send(invited, outbox.DerivedID(invited, order.EnrolID(secret.Key())), order.Enrol{Key: key.Public()})
	if err != nil {
		return err
	}
	key.Account = receipt.Opened
	if err := key.Update(key.Path); err != nil {
		return err
	}
	return s.report(receipt, "Your address is %s. Its key is %s, and nowhere else.", key.Account, key.Path)
}
