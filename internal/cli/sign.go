package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/order"
)

type signCommand struct {
	File string `arg:"" help:"A draft order, amendment or charter. The signature is added to it."`
	Yes  bool   `short:"y" help:"Do not ask."`
}

// A draft is a document as its signer needs to know it.
type draft struct {
	meaning  string
	entitled []charter.Key
	sign     func(*charter.Secret) ([]byte, error)
}

func (c signCommand) Run(s *session) error {
	document, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	draft, err := s.readDraft(document)
	if errors.Is(err, charter.ErrAmendmentEarly) {
		return failf("%s: %v", c.File, err).hinting("your charter is out of date: copy the drafter's over %s", s.path("charter"))
	} else if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	isEntitled := func(key heldKey) bool { return slices.Contains(draft.entitled, key.Secret.Key()) }
	key, err := s.chosenKey("a signer's", isEntitled)
	if err != nil {
		return err
	} else if !isEntitled(key) {
		return usagef("the key %s is not one of those that may sign this", key.name)
	}
	fmt.Fprintln(s.stderr, draft.meaning)
	if !c.Yes && !s.confirm("Sign it as "+key.name+"?") {
		return failf("not signed")
	}
	if document, err = draft.sign(key.Secret); err != nil {
		return err
	}
	if err := home.WriteFile(c.File, document, 0o644); err != nil {
		return err
	}
	return s.report(fields{"file": c.File, "key": key.Secret.Key()}, "Signed %s as %s.", c.File, key.name)
}

func (s *session) readDraft(document []byte) (draft, error) {
	signNote := func(secret *charter.Secret) ([]byte, error) { return charter.Sign(document, secret) }
	if !isOrder(document) && !charter.IsAmendment(document) {
		founding, err := charter.Read(document)
		if err != nil {
			return draft{}, err
		}
		return draft{describeCharter(founding), founding.Trustees.Keys, signNote}, nil
	}
	if err := s.readCharter(); err != nil {
		return draft{}, err
	}
	if isOrder(document) {
		return s.readDraftOrder(document)
	}
	amendment, err := charter.ReadAmendment(document)
	if err != nil {
		return draft{}, err
	}
	if _, err := s.charter.Preview(amendment); err != nil {
		return draft{}, err
	}
	return draft{describeAmendment(s.charter, amendment), s.charter.Trustees.Keys, signNote}, nil
}

func (s *session) readDraftOrder(document []byte) (draft, error) {
	signed, err := decodeOrder(document)
	if err != nil {
		return draft{}, err
	}
	region := s.charter.Region(signed.Region)
	if signed.Network != s.charter.Network || region == nil {
		return draft{}, failf("the order is for a network or region that your charter does not name")
	}
	entitled := region.Registrars
	if signed.Body.Kind() >= order.KindIssue {
		entitled = s.charter.Trustees.Keys
	}
	return draft{s.describe(signed.Order), entitled, func(secret *charter.Secret) ([]byte, error) {
		signed.Countersign(secret)
		return encodeOrder(signed), nil
	}}, nil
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
