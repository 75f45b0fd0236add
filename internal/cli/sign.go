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
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/internal/sys/osfile"
	"kestrelsound.coop/islandline/order"
)

type signCommand struct {
	File string `arg:"" help:"A draft order, amendment, charter, founding file or release. The signature is added to it."`
	Yes  bool   `short:"y" help:"Do not ask."`

	// CapsChecked saves signing caps again; there is no gain to measure. It is off since a restore may have forgotten
	// a cap. Use it once each is seen to be in force. See
	// journal/bugs/trustees-lifted-a-fence-without-the-cap-they-had-signed.md.
	CapsChecked bool `help:"Lift a fence though a cap that was signed here before the restore has not been signed again."`
}

// A draft is a document as its signer needs to know it.
type draft struct {
	meaning  string
	entitled []charter.Key
	// check, if set, may rule a signer out before they are asked.
	check func(charter.Key) error
	// checkCaps, if set, may find that a cap would be forgotten.
	checkCaps func() error
	sign      func(*charter.Secret) ([]byte, error)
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
	draft, err := s.readDraftFile(c.File, document)
	if errors.Is(err, charter.ErrAmendmentEarly) {
		return failf("%s: %v", c.File, err).hinting(`your charter is out of date: "islandline charter --from FILE" takes the amendments from the drafter's`)
	} else if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	isEntitled := func(key heldKey) bool { return slices.Contains(draft.entitled, key.Public()) }
	key, err := s.chosenKey("a signer's", isEntitled)
	if err != nil {
		return err
	} else if !isEntitled(key) {
		return usagef("the key %s is not one of those that may sign this", key.name)
	}
	if draft.check != nil {
		if err := draft.check(key.Public()); err != nil {
			return err
		}
	}
	if draft.checkCaps != nil && !c.CapsChecked {
		if err := draft.checkCaps(); err != nil {
			return err
		}
	}
	if key, err = s.unlock(key); err != nil {
		return err
	}
	fmt.Fprintln(s.stderr, draft.meaning+s.describeHolder(document, key.Secret))
	if !c.Yes && !s.confirm("Sign it as "+key.name+"?") {
		return failf("not signed")
	}
	lock, err := lockUnchanged(c.File, content)
	if err != nil {
		return err
	}
	defer lock.Close()
	if document, err = draft.sign(key.Secret); err != nil {
		return err
	}
	if err := durable.WriteFile(c.File, document, 0o644); err != nil {
		return err
	}
	return s.report(fields{"file": c.File, "key": key.Public()}, "Signed %s as %s.", c.File, key.name)
}

// lockUnchanged keeps other signers from a file, and fails unless it still holds what was shown.
func lockUnchanged(path string, shown []byte) (io.Closer, error) {
	located := durable.Locate(path)
	file, err := osfile.OpenToLock(located, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	text, err := lockAndRead(file, osfile.Exclusive)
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
	return nil, failf("%s has changed since it was shown, as when another signs it. Nothing was signed", path).hinting("sign it again")
}

func (s *session) readDraftFile(path string, document []byte) (draft, error) {
	if charter.IsRelease(document) {
		return s.readDraftRelease(path, document)
	}
	if founding.IsFile(document) {
		return s.readDraftFounding(document)
	}
	return s.readDraft(document)
}

func (s *session) readDraft(document []byte) (draft, error) {
	if !isOrder(document) && !charter.IsAmendment(document) {
		return s.readDraftCharter(document)
	}
	if err := s.readCharter(); err != nil {
		return draft{}, err
	}
	if isBundle(document) {
		return s.readDraftBundle(document)
	}
	if isOrder(document) {
		return s.readDraftOrder(document)
	}
	return s.readDraftAmendment(document)
}

func (s *session) readDraftCharter(document []byte) (draft, error) {
	founding, err := charter.Read(document)
	if err != nil {
		return draft{}, err
	}
	return draft{
		meaning:  describeCharter(founding) + "\n" + describeFingerprint(founding),
		entitled: founding.Trustees.Keys,
		sign: func(secret *charter.Secret) ([]byte, error) {
			if err := s.pinInNewDir(founding); err != nil {
				return nil, err
			}
			return charter.Sign(document, secret)
		},
	}, nil
}

// readDraftAmendment shows an amendment as its difference from the signer's own
// charter, which is the only one that it can amend.
func (s *session) readDraftAmendment(document []byte) (draft, error) {
	amendment, err := charter.ReadAmendment(document)
	if err != nil {
		return draft{}, err
	}
	if _, err := s.charter.Preview(amendment); errors.Is(err, charter.ErrForked) {
		return draft{}, fmt.Errorf("it was drafted from another charter than yours, which signing it would fork (%w)", err)
	} else if err != nil {
		return draft{}, err
	}
	if err := checkJoinerID(s.charter, amendment.Region); err != nil {
		return draft{}, err
	}
	return draft{
		meaning:  describeAmendment(s.charter, amendment),
		entitled: s.charter.Trustees.Keys,
		check:    func(signer charter.Key) error { return s.checkNoRivalSigned(amendment, signer) },
		sign: func(secret *charter.Secret) ([]byte, error) {
			if err := s.noteSigned(amendment, secret.Key()); err != nil {
				return nil, err
			}
			return charter.Sign(document, secret)
		},
	}, nil
}

func (s *session) readDraftOrder(document []byte) (draft, error) {
	signed, err := decodeOrder(document)
	if err != nil {
		return draft{}, err
	}
	region := s.charter.Region(signed.Region)
	switch {
	case signed.Network != s.charter.Network || region == nil:
		return draft{}, failf("the order is for a network or region that your charter does not name")
	case !takesSeveralSigners(signed.Body.Kind()):
		return draft{}, failf("an order of kind %s is never drafted for others to sign", signed.Body.Kind())
	case signed.NotAfter == 0:
		return draft{}, failf("the order never expires, so whoever holds it could use it in ten years")
	}
	if signed.Generation > region.Generation {
		return draft{}, failf("the order is for generation %d of %s, and by your charter that is in generation %d", signed.Generation, region.Name, region.Generation).
			hinting("bring your charter up to date; if it is so already, the order would lie in wait for a restore, so do not sign it")
	}
	if lift, is := signed.Body.(order.Reconcile); is {
		if err := checkOldMachines(s.charter, region.ID, lift); err != nil {
			return draft{}, err
		}
	}
	entitled := region.Registrars
	if signed.Body.Kind() >= order.KindIssue {
		entitled = s.charter.Trustees.Keys
	}
	return draft{
		meaning:   s.describeDraft(signed.Order),
		entitled:  entitled,
		checkCaps: func() error { return s.checkCapsSignedAgain(signed.Order) },
		sign: func(secret *charter.Secret) ([]byte, error) {
			if err := s.noteCap(signed); err != nil {
				return nil, err
			}
			signed.Countersign(secret)
			return encodeOrder(signed), nil
		},
	}, nil
}

func takesSeveralSigners(kind order.Kind) bool {
	return kind >= order.KindIssue || kind == order.KindRecover || kind == order.KindSetBudget
}

func (s *session) confirm(question string) bool {
	fmt.Fprint(s.stderr, question, " Type yes: ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- strings.TrimSpace(line)
	}()
	select {
	case word := <-answer:
		return strings.EqualFold(word, "yes")
	case <-s.ctx.Done():
		return false
	}
}
