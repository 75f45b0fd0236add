package cli

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/osfile"
)

const (
	shortestPassphrase = 10
	passphraseTries    = 3
)

var errNoTerminal = errors.New("there is no terminal to ask at")

// unlock returns a key with its secret. It asks once in a command for each key's passphrase.
func (s *session) unlock(key heldKey) (_ heldKey, err error) {
	s.given.heed("passphrase-file") // A script need not know which of its keys have one.
	if key.Secret == nil {
		key.Secret = s.unlocked[key.Key]
	}
	if key.Secret != nil {
		return key, nil
	}
	for try := 1; ; try++ {
		passphrase, err := s.passphraseFrom(s.PassphraseFile, fmt.Sprintf("Passphrase of the key %s: ", key.name))
		if errors.Is(err, errNoTerminal) {
			return key, usagef("the key %s has a passphrase, and %v", key.name, err).hinting("a script names a file that holds it with --passphrase-file")
		} else if err != nil {
			return key, err
		}
		if key.Secret, err = key.Unlock(passphrase); err == nil {
			s.unlocked[key.Key] = key.Secret
			return key, nil
		}
		if !errors.Is(err, home.ErrWrongPassphrase) || s.PassphraseFile != "" || try == passphraseTries {
			return key, usagef("%s was not opened: %v", key.path, err)
		}
		fmt.Fprintln(s.stderr, "That is not its passphrase.")
	}
}

// lock gives a key a new passphrase: the one in a file, or else one that is typed twice.
func (s *session) lock(key home.KeyFile, file string) (home.KeyFile, error) {
	passphrase, err := s.passphraseFrom(file, "Choose a passphrase. Nobody can recover it: ")
	if errors.Is(err, errNoTerminal) {
		return key, usagef("the key needs a passphrase, and %v", err).
			hinting("a script names a file that holds one, or adds --no-passphrase; --help says how")
	} else if err != nil {
		return key, err
	}
	if utf8.RuneCountInString(strings.TrimSpace(passphrase)) < shortestPassphrase {
		return key, usagef("a passphrase has at least %d characters. Five random words make a good one", shortestPassphrase)
	}
	if file == "" {
		if again, err := s.askUnseen("Type it again: "); err != nil {
			return key, err
		} else if again != passphrase {
			return key, usagef("the two passphrases differ, so nothing was written")
		}
	}
	return key.Lock(passphrase)
}

func (s *session) passphraseFrom(file, prompt string) (string, error) {
	if file == "" {
		return s.askUnseen(prompt)
	}
	s.given.heed("passphrase-file")
	text, err := home.ReadText(file)
	if err != nil {
		return "", usagef("the passphrase could not be read: %v", err)
	}
	passphrase := strings.TrimRight(string(text), "\n")
	if strings.Contains(passphrase, "\n") {
		return "", usagef("%s has more than the one line of a passphrase", file)
	}
	return passphrase, nil
}

// askUnseen uses the terminal itself, since the standard input may hold a file or a "yes".
func (s *session) askUnseen(prompt string) (string, error) {
	keyboard, terminal, err := osfile.Terminal()
	if err != nil {
		return "", errNoTerminal
	}
	defer terminal.Close()
	defer keyboard.Close()
	fd := int(keyboard.Fd())
	before, err := term.GetState(fd)
	if err != nil {
		return "", errNoTerminal
	}
	fmt.Fprint(terminal, prompt)
	defer fmt.Fprintln(terminal)
	var typed []byte
	done := make(chan error, 1)
	go func() {
		var err error
		typed, err = term.ReadPassword(fd)
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return "", usagef("no passphrase was typed")
		}
		return string(typed), nil
	case <-s.ctx.Done():
		term.Restore(fd, before)
		return "", failf("no passphrase was typed")
	}
}

type passphraseCommand struct {
	Name         string `arg:"" help:"A key's name, or its path."`
	NewFile      string `name:"new-passphrase-file" placeholder:"FILE" xor:"new" help:"Take the new passphrase from this file, and do not ask."`
	NoPassphrase bool   `xor:"new" help:"Take its passphrase off, as for a timer's key."`
}

func (c passphraseCommand) Run(s *session) error {
	key, err := s.readKey(c.Name)
	if err == nil {
		key, err = s.unlock(key)
	}
	if err != nil {
		return err
	}
	key.Locked, key.Key = nil, charter.Key{}
	result := "has no passphrase now"
	if !c.NoPassphrase {
		if key.KeyFile, err = s.lock(key.KeyFile, c.NewFile); err != nil {
			return err
		}
		result = "has its new passphrase. Earlier copies of the file open as they did"
	}
	if err := key.Update(key.path); err != nil {
		return err
	}
	return s.report(fields{"file": key.path, "locked": !c.NoPassphrase}, "%s %s.", key.path, result)
}
