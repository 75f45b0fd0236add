package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/internal/sys/osfile"
)

type signCommand struct {
	File string `arg:"" help:"A draft order, amendment, charter, founding file or release. The signature is added to it."`
	Yes  bool   `short:"y" help:"Do not ask."`

	// CapsChecked saves signing caps again; there is no gain to measure. It is off since a restore may have forgotten
	// a cap. Use it once each is seen to be in force. See
	// journal/bugs/trustees-lifted-a-fence-without-the-cap-they-had-signed.md.
	CapsChecked bool `help:"Lift a fence though a cap that was signed here before the restore has not been signed again."`
}

func (c signCommand) Run(s *session) error {
	content, err := durable.ReadFile(c.File)
	if err != nil {
		return err
	}
	document, err := home.DecodeDocument(content)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	draft, err := s.drafts.ReadDraftFile(c.File, document)
	if errors.Is(err, charter.ErrAmendmentEarly) {
		return failure.Newf("%s: %v", c.File, err).Hinting(`your charter is out of date: "islandline charter --from FILE" takes the amendments from the drafter's`)
	} else if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	isEntitled := func(key keyring.Key) bool { return slices.Contains(draft.Entitled, key.Public()) }
	key, err := s.keys.ChosenKey("a signer's", isEntitled)
	if err != nil {
		return err
	} else if !isEntitled(key) {
		return failure.Usagef("the key %s is not one of those that may sign this", key.Name)
	}
	if draft.Check != nil {
		if err := draft.Check(key.Public()); err != nil {
			return err
		}
	}
	if draft.CheckCaps != nil && !c.CapsChecked {
		if err := draft.CheckCaps(); err != nil {
			return err
		}
	}
	if key, err = s.keys.Unlock(key); err != nil {
		return err
	}
	fmt.Fprintln(s.Stderr, draft.Meaning+s.drafts.DescribeHolder(document, key.Secret))
	if !c.Yes && !s.confirm("Sign it as "+key.Name+"?") {
		return failure.Newf("not signed")
	}
	lock, err := lockUnchanged(c.File, content)
	if err != nil {
		return err
	}
	defer lock.Close()
	if document, err = draft.Sign(key.Secret); err != nil {
		return err
	}
	if err := durable.WriteFile(c.File, document, 0o644); err != nil {
		return err
	}
	return s.report(fields{"file": c.File, "key": key.Public()}, "Signed %s as %s.", c.File, key.Name)
}

// lockUnchanged keeps other signers from a file, and fails unless it still holds what was shown.
func lockUnchanged(path string, shown []byte) (io.Closer, error) {
	located := durable.Locate(path)
	file, err := osfile.OpenToLock(located, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	text, err := outbox.LockAndRead(file, osfile.Exclusive)
	if err == nil {
		text, err = os.ReadFile(located) // The lock's file may be a stand-in.
	}
	if err == nil && bytes.Equal(text, shown) && durable.Locate(path) == located {
		return file, nil
	}
	file.Close()
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, osfile.ErrLocked) {
		return nil, err
	}
	return nil, failure.Newf("%s has changed since it was shown, as when another signs it. Nothing was signed", path).Hinting("sign it again")
}

func (s *session) confirm(question string) bool {
	return strings.EqualFold(ask(s, question+" Type yes: "), "yes")
}

// ask returns a line of the standard input, or nothing on Ctrl-C.
func ask(s *session, prompt string) string {
	fmt.Fprint(s.Stderr, prompt)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- strings.TrimSpace(line)
	}()
	select {
	case word := <-answer:
		return word
	case <-s.Ctx.Done():
		return ""
	}
}
