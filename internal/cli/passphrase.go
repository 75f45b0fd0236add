package cli

import (
	"kestrelsound.coop/islandline/charter"
)

type passphraseCommand struct {
	Name         string `arg:"" help:"A key's name, or its path."`
	NewFile      string `name:"new-passphrase-file" placeholder:"FILE" xor:"new" help:"Take the new passphrase from this file, and do not ask."`
	NoPassphrase bool   `xor:"new" help:"Take its passphrase off, as for a timer's key."`
}

func (c passphraseCommand) Run(s *session) error {
	key, err := s.keys.ReadKey(c.Name)
	if err == nil {
		key, err = s.keys.Unlock(key)
	}
	if err != nil {
		return err
	}
	key.Locked, key.Key = nil, charter.Key{}
	result := "has no passphrase now"
	if !c.NoPassphrase {
		if key.KeyFile, err = s.keys.Lock(key.KeyFile, c.NewFile); err != nil {
			return err
		}
		result = "has its new passphrase. Earlier copies of the file open as they did"
	}
	if err := key.Update(key.Path); err != nil {
		return err
	}
	return s.report(fields{"file": key.Path, "locked": !c.NoPassphrase}, "%s %s.", key.Path, result)
}
