package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// saltField returns the 16 bytes that follow a slice's header: a salt or a secret.
func saltField(t *testing.T, raw []byte) certificate.Salt {
	header, err := certificate.Peek(raw)
	if err != nil {
		t.Fatal(err)
	}
	front, _ := header.Checkpoint.AppendBinary([]byte{'S', raw[1]})
	rest := raw[len(front):]
	for range 2 { // The first index and the count.
		rest = rest[1+slices.IndexFunc(rest, func(b byte) bool { return b < 0x80 }):]
	}
	return certificate.Salt(rest)
}

// confirms reports whether a snooper, who has guessed a leaf exactly, can find its hash
// in what was shown. He tries it bare, and under each salt that his own would suggest.
func confirms(shown, leaf []byte, index uint64, own certificate.Salt) bool {
	ifNoSecret := certificate.NewSalter(certificate.Secret{}).Salt(index)
	ifOwnIsTheSecret := certificate.NewSalter(certificate.Secret(own)).Salt(index)
	for _, salt := range [][]byte{nil, make([]byte, len(own)), own[:], ifNoSecret[:], ifOwnIsTheSecret[:]} {
		hash := sha256.Sum256(slices.Concat([]byte{0}, salt, leaf))
		if bytes.Contains(shown, hash[:8]) { // A statement shows only so much of a root.
			return true
		}
	}
	return false
}

func (s *story) leafOf(index uint64) []byte {
	export, _ := s.skerry.View.Export(s.holm.ID, index)
	return export.Record.AppendLeaf(nil)
}

func TestACertificateConfirmsNoGuessAtItsNeighbour(t *testing.T) {
	s := tell(t)
	bens := s.accepted(s.ben.Pay(s.cai, 40))
	adas := s.accepted(s.ada.Pay(s.cai, 1))
	hers := s.skerry.Slice(s.holm, exports, adas, adas+1)
	if confirms(hers, s.leafOf(bens), bens, saltField(t, hers)) {
		t.Error("Ada can read Ben's payment from her certificate")
	}
	secret := saltField(t, s.skerry.Slice(s.holm, exports, bens, adas+1))
	if !confirms(hers, s.leafOf(bens), bens, secret) {
		t.Error("even the stream's secret confirms nothing, so this snooper is blind")
	}
}

func TestAStatementConfirmsNoGuessAtAQuietStream(t *testing.T) {
	s := tell(t)
	only := s.accepted(s.ben.Pay(s.cai, 40))
	salt := saltField(t, s.skerry.Slice(s.holm, exports, only, only+1))
	s.Settle()
	statement := slices.Collect(s.holm.View.NoticesOf(ledger.Statement, s.holm.ID))[0].Raw
	if confirms(statement, s.leafOf(only), only, certificate.Salt{}) {
		t.Error("anyone can read Ben's payment from Holm's statement")
	}
	if !confirms(statement, s.leafOf(only), only, salt) {
		t.Error("even Ben's salt confirms nothing, so this snooper is blind")
	}
}

func TestARefusalConfirmsNoGuessAtAnotherControlRecord(t *testing.T) {
	s := tell(t)
	request := certificate.CancelRequest{Amount: 5}
	dee := s.holm.Member("dee", 5)
	s.accepted(dee.Pay(s.ada, 5))
	request.Root, _ = s.holm.View.Root(s.holm.Stream(s.skerry.ID, exports), 1)
	s.accepted(dee.Order(order.Cancel{Destination: s.skerry.ID}))
	adas := s.accepted(s.ada.Pay(ledgertest.Member{Region: s.holm, Account: 99}, 1))
	s.takes(s.holm, s.skerry.Slice(s.holm, exports, adas, adas+1), nil)
	both := s.holm.Slice(s.skerry, control, 0, 2)
	s.takes(s.skerry, both, nil)
	hers, _ := s.skerry.View.RefusalProof(s.holm.ID, adas)
	if confirms(hers, request.AppendLeaf(nil), 0, saltField(t, hers)) {
		t.Error("Ada can read Dee's request from her refusal")
	}
	if !confirms(hers, request.AppendLeaf(nil), 0, saltField(t, both)) {
		t.Error("even the stream's secret confirms nothing, so this snooper is blind")
	}
}

func TestARefusalNamesNoPurseThatOthersPaid(t *testing.T) {
	s := tell(t)
	s.accepted(s.ben.Order(order.LoadPurse{Region: s.holm.ID, Amount: 1}))
	s.Settle()
	nobody := ledgertest.Member{Region: s.holm, Account: 99}
	before := s.accepted(s.ada.Pay(nobody, 1))
	s.accepted(s.skerry.Member("dee", 5).Pay(s.ben.In(s.holm), 5))
	after := s.accepted(s.ada.Pay(nobody, 1))
	s.Settle()

	for _, index := range []uint64{before, after} {
		raw, _ := s.skerry.View.RefusalProof(s.holm.ID, index)
		refusal, err := certificate.Verify(s.Charter, raw)
		if err != nil {
			t.Fatal(err)
		}
		if named := refusal.Controls()[0].(certificate.Outcome).Purses; len(named) > 0 {
			t.Errorf("Ada's refusal tells her that these were paid: %+v", named)
		}
	}
}

// secrets has a member make and cancel two exports, and returns the secrets of the two streams.
func (s *story) secrets(payer ledgertest.Member, to *ledgertest.Region) (secrets []certificate.Salt) {
	for range 2 {
		index := s.accepted(payer.Pay(to.Treasury(), 1))
		s.accepted(payer.Order(order.Cancel{Destination: to.ID, Index: index}))
	}
	for _, kind := range []certificate.Kind{exports, control} {
		size := payer.Region.Size(payer.Region.Stream(to.ID, kind))
		raw := payer.Region.Slice(to, kind, size-2, size)
		if _, err := certificate.Verify(s.Charter, raw); err != nil {
			s.Fatal(err)
		}
		secrets = append(secrets, saltField(s.T, raw))
	}
	return secrets
}

func TestEachStreamAndGenerationHasItsOwnSecret(t *testing.T) {
	s := &story{T: t, Network: ledgertest.New(3)}
	home := s.Ledgers[0]
	ada := home.Member("ada", 100)
	seen := map[certificate.Salt]bool{{}: true}
	for range 2 {
		for _, secret := range slices.Concat(s.secrets(ada, s.Ledgers[1]), s.secrets(ada, s.Ledgers[2])) {
			if seen[secret] {
				t.Errorf("the secret %x is missing, or has been used before", secret)
			}
			seen[secret] = true
		}
		s.takes(home, s.NewGeneration(home.ID), nil)
		home.MarkReconciled()
	}
}

func TestAStreamKeepsItsSecretThroughMoreEntropyAndARestart(t *testing.T) {
	s := tell(t)
	before := s.secrets(s.ada, s.holm)
	s.skerry.AddEntropy(ledger.Entropy{9})
	s.skerry.Restart(s.skerry.Books.Clone())
	if after := s.secrets(s.ada, s.holm); !slices.Equal(before, after) {
		t.Errorf("the secrets were %x, and are %x", before, after)
	}
}

func TestAStolenCopyOfTheBooksCannotWorkOutLaterSecrets(t *testing.T) {
	s := tell(t)
	stolen := s.ada
	stolen.Region = s.Open(s.skerry.ID, s.skerry.Books.Clone())
	cure := s.Cure(s.skerry.ID)
	s.takes(stolen.Region, cure, nil)
	s.skerry.AddEntropy(ledger.Entropy{9})
	s.takes(s.skerry, cure, nil)
	if s.secrets(s.ada, s.holm)[exports] == s.secrets(stolen, s.holm)[exports] {
		t.Error("the copy has the new generation's secret")
	}
}

func TestALedgerWithNoEntropyTakesNoOrderOrSlice(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Pay(s.cai, 1))
	bare, _ := ledger.Open(new(ledgertest.Books), s.Founding, s.holm.ID, nil)
	issue := s.holm.Sign(0, order.Issue{Number: 1, Amount: 1}, s.Trustees...)
	if _, _, err := bare.Apply(s.Now, issue); !errors.Is(err, ledger.ErrNoEntropy) {
		t.Errorf("an order: %v", err)
	}
	if _, err := bare.ApplySlice(s.Now, s.skerry.Slice(s.holm, exports, 0, 1)); !errors.Is(err, ledger.ErrNoEntropy) {
		t.Errorf("a slice: %v", err)
	}
}
