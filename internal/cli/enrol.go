package cli

import (
	"errors"
	"io/fs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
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
	invited, err := s.actor(heldKey{KeyFile: home.KeyFile{Secret: secret}}, charter.Address{Region: region.ID, Account: charter.Treasury})
	if err != nil {
		return err
	}
	fresh := home.KeyFile{Secret: charter.NewSecret()}
	if s.PassphraseFile != "" {
		if fresh, err = s.lock(fresh, s.PassphraseFile); err != nil {
			return err
		}
	}
	// The key is kept first and the id is fixed, so trying again is safe.
	err = fresh.Create(s.keyPath(c.Name))
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	key, err := s.readKey(c.Name)
	if err != nil {
		return err
	} else if key.Account != "" {
		return usagef("the key %s already has the account %s", key.name, key.Account).hinting("give another name after the invitation")
	} else if s.PassphraseFile != "" && key.Locked == nil {
		return usagef("the key %s exists, and has no passphrase", key.name).hinting(`lock it first with "islandline key passphrase"`)
	}
	receipt, err := s.send(invited, derivedID(invited, order.EnrolID(secret.Key())), order.Enrol{Key: key.Public()})
	if err != nil {
		return err
	}
	key.Account = receipt.Opened
	if err := key.Update(key.path); err != nil {
		return err
	}
	return s.report(receipt, "Your address is %s. Its key is %s, and nowhere else.", key.Account, key.path)
}
