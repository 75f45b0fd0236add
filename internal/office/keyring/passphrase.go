package keyring

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"

	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/osfile"
)

const (
	shortestPassphrase = 10
	passphraseTries    = 3
)

var errNoTerminal = errors.New("there is no terminal to ask at")

// Unlock returns a key with its secret. It asks once in a command for each key's passphrase.
func (k *Keyring) Unlock(key Key) (_ Key, err error) {
	k.Given.Heed("passphrase-file") // A script need not know which of its keys have one.
	if key.Secret == nil {
		key.Secret = k.unlocked[key.Key]
	}
	if key.Secret != nil {
		return key, nil
	}
	err = k.ask("the key "+key.Name, key.Path, func(passphrase string) (err error) {
		key.Secret, err = key.Unlock(passphrase)
		return err
	})
	if err == nil {
		k.unlocked[key.Key] = key.Secret
	}
	return key, err
}

// Safe returns an authority's directory. A secret that is made there gets a passphrase, unless it is to be in the clear.
func (k *Keyring) Safe(dir string, inClear bool) home.Safe {
	k.Given.Heed("passphrase-file")
	safe := home.Safe{Dir: dir, Ask: func(try func(string) error) error { return k.ask("the authority in "+dir, dir, try) }}
	if !inClear {
		safe.Choose = func() (string, error) { return k.choose(k.PassphraseFile) }
	}
	return safe
}

func (k *Keyring) ask(what, path string, open func(passphrase string) error) error {
	for try := 1; ; try++ {
		passphrase, err := k.passphraseFrom(k.PassphraseFile, fmt.Sprintf("Passphrase of %s: ", what))
		if errors.Is(err, errNoTerminal) {
			return failure.Usagef("%s has a passphrase, and %v", what, err).Hinting("a script names a file that holds it with --passphrase-file")
		} else if err != nil {
			return err
		}
		if err = open(passphrase); err == nil {
			return nil
		}
		if !errors.Is(err, home.ErrWrongPassphrase) || k.PassphraseFile != "" || try == passphraseTries {
			return failure.Usagef("%s was not opened: %v", path, err)
		}
		fmt.Fprintln(k.Stderr, "That is not its passphrase.")
	}
}

// Lock gives a key a new passphrase.
func (k *Keyring) Lock(key home.KeyFile, file string) (home.KeyFile, error) {
	passphrase, err := k.choose(file)
	if err != nil {
		return key, err
	}
	return key.Lock(passphrase)
}

// choose returns a new passphrase: the one in a file, or else one that is typed twice.
func (k *Keyring) choose(file string) (string, error) {
	passphrase, err := k.passphraseFrom(file, "Choose a passphrase. Nobody can recover it: ")
	if errors.Is(err, errNoTerminal) {
		return "", failure.Usagef("the key needs a passphrase, and %v", err).
			Hinting("a script names a file that holds one, or adds --no-passphrase; --help says how")
	} else if err != nil {
		return "", err
	}
	if utf8.RuneCountInString(strings.TrimSpace(passphrase)) < shortestPassphrase {
		return "", failure.Usagef("a passphrase has at least %d characters. Five random words make a good one", shortestPassphrase)
	}
	if file == "" {
		if again, err := k.askUnseen("Type it again: "); err != nil {
			return "", err
		} else if again != passphrase {
			return "", failure.Usagef("the two passphrases differ, so nothing was written")
		}
	}
	return passphrase, nil
}

func (k *Keyring) passphraseFrom(file, prompt string) (string, error) {
	if file == "" {
		return k.askUnseen(prompt)
	}
	k.Given.Heed("passphrase-file")
	text, err := home.ReadText(file)
	if err != nil {
		return "", failure.Usagef("the passphrase could not be read: %v", err)
	}
	passphrase := strings.TrimRight(string(text), "\n")
	if strings.Contains(passphrase, "\n") {
		return "", failure.Usagef("%s has more than the one line of a passphrase", file)
	}
	return passphrase, nil
}

// askUnseen uses the terminal itself, since the standard input may hold a file or a "yes".
func (k *Keyring) askUnseen(prompt string) (string, error) {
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
			return "", failure.Usagef("no passphrase was typed")
		}
		return string(typed), nil
	case <-k.Ctx.Done():
		term.Restore(fd, before)
		return "", failure.Newf("no passphrase was typed")
	}
}
