package home_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// A founding is a home that a charter names as node 1 of r1.
type founding struct {
	*chartertest.Network
	home        *home.Home
	authority   *home.Authority
	certificate []byte
}

func newFounding(t *testing.T) founding {
	f := founding{Network: chartertest.New(t.Name(), 1)}
	f.home = must(home.Create(t.TempDir(), home.Config{Region: "r1", Node: 1, RunDir: t.TempDir()}))
	f.authority = must(home.CreateAuthority(home.Safe{Dir: t.TempDir()}, "Test", "coop.internal"))
	card := must(f.home.Card())
	f.certificate = must(f.authority.Certify(card))
	f.Charter.Authority = string(f.authority.PEM)
	f.Charter.Regions[0].Hostname, f.Charter.Regions[0].Nodes[0] = "r1.coop.internal", card.Node
	return f
}

func (f founding) papers() *home.Papers { return must(home.OpenPapers(f.Sign(f.Charter.Draft()))) }

func (f founding) amendment(number uint64) []byte {
	before := f.Charter
	for before.Number+1 < number {
		before = must(before.Amend(f.amendment(before.Number + 1)))
	}
	return f.Sign(before.Next(charter.Amendment{Reason: "islandline amendment v2\n"}).Draft())
}

func TestAnEmptiedNodeCannotFoundAgain(t *testing.T) {
	f := newFounding(t)
	if err := errors.Join(f.home.Join(f.papers(), f.certificate), f.home.Found(), os.RemoveAll(f.home.DataDir())); err != nil {
		t.Fatal(err)
	}
	if err := must(home.Open(f.home.Dir)).Found(); !errors.Is(err, home.ErrFounded) {
		t.Errorf("founding again: %v", err)
	}
}

func TestAHomeKeepsToItsNetworkAndItsNewestCharter(t *testing.T) {
	f := newFounding(t)
	amended := f.papers()
	err := errors.Join(amended.Amend(f.amendment(1), f.amendment(2)), f.home.Join(amended, f.certificate), f.home.Join(f.papers(), f.certificate))
	if held := must(f.home.Papers()); err != nil || held.Current.Number != 2 {
		t.Errorf("it holds %d amendments: %v", held.Current.Number, err)
	}
	f.Charter.Network[0]++
	if err := f.home.Join(f.papers(), f.certificate); err == nil {
		t.Error("it joined a second network")
	}
}

func TestAHomeRefusesACharterThatNamesOtherKeys(t *testing.T) {
	f := newFounding(t)
	f.Charter.Regions[0].Nodes[0] = charter.NewNodeKeys().Public(1)
	if err := f.home.Join(f.papers(), f.certificate); err == nil {
		t.Error("it joined")
	}
}

func TestRotationKeepsEverySecretThatTheCharterMayName(t *testing.T) {
	f := newFounding(t)
	before := must(f.home.Card()).Node
	if err := f.home.Rotate(false); err != nil {
		t.Fatal(err)
	}
	after, reopened := must(home.ReadCard(f.home.CardFile())).Node, must(home.Open(f.home.Dir))
	if after.CheckpointKey == before.CheckpointKey || after.CargoKey == before.CargoKey || after.TLSKey != before.TLSKey {
		t.Errorf("the card went from %v to %v", before, after)
	}
	if _, err := reopened.Region(f.Charter); err != nil || len(reopened.Keys.Cargo) != 2 {
		t.Errorf("%d cargo secrets: %v", len(reopened.Keys.Cargo), err)
	}
}

func TestTheAuthorityCanCertifyNothingOutsideItsDomain(t *testing.T) {
	f := newFounding(t)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(f.authority.PEM)
	for host, accepted := range map[string]bool{"till.coop.internal": true, "bank.example.com": false, "192.0.2.1": false, "2001:db8::1": false} {
		block, _ := pem.Decode(must(f.authority.Certify(must(f.home.Card()), host)))
		_, err := must(x509.ParseCertificate(block.Bytes)).Verify(x509.VerifyOptions{Roots: roots, DNSName: host})
		if (err == nil) != accepted {
			t.Errorf("%s: %v", host, err)
		}
	}
}

// After a long blackout that wipes its clocks, a region cannot know that a renewal is due.
func TestPhonesTrustANodeForTwoYearsWithNoHelpFromPeersOrClocks(t *testing.T) {
	f := newFounding(t)
	if err := f.home.Join(f.papers(), f.certificate); err != nil {
		t.Fatal(err)
	}
	phone := x509.VerifyOptions{Roots: x509.NewCertPool(), DNSName: "r1.coop.internal", CurrentTime: time.Now().AddDate(2, 0, 0)}
	phone.Roots.AppendCertsFromPEM(f.authority.PEM)
	if _, err := must(f.home.Certificate()).Leaf.Verify(phone); err != nil {
		t.Error(err)
	}
}

func TestSecretsAreNeverReplacedNorReadableByOthers(t *testing.T) {
	f := newFounding(t)
	path := filepath.Join(f.home.Dir, "baker.key")
	key := home.KeyFile{Secret: charter.NewSecret()}
	if err := errors.Join(key.Create(path), key.Update(path), f.home.Rotate(true)); err != nil {
		t.Fatal(err)
	}
	if _, err := home.Create(f.home.Dir, home.Config{}); !errors.Is(err, fs.ErrExist) || !errors.Is(key.Create(path), fs.ErrExist) {
		t.Error("a secret was replaced")
	}
	for _, name := range []string{"baker.key", "keys.json", "api.key"} {
		if mode := must(os.Stat(filepath.Join(f.home.Dir, name))).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has mode %v", name, mode)
		}
	}
}

func TestAFailedWriteLeavesTheOldFileAndNoOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	if err := durable.WriteFile(path, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := durable.StreamFile(path, 0o600, func(w io.Writer) error {
		io.WriteString(w, "half of the new")
		return io.ErrUnexpectedEOF
	})
	if content := string(must(os.ReadFile(path))); err == nil || content != "old" || len(must(os.ReadDir(filepath.Dir(path)))) != 1 {
		t.Errorf("the file holds %q: %v", content, err)
	}
}

func TestAMisspeltSettingIsAnError(t *testing.T) {
	f := newFounding(t)
	if err := os.WriteFile(filepath.Join(f.home.Dir, "config.json"), []byte(`{"markdir": "/mnt"}`), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := home.Open(f.home.Dir); err == nil || !strings.Contains(err.Error(), "markdir") {
		t.Error(err)
	}
}

func TestRetiredSigningSecretsAreDeletedButNoneThatMayBeNeeded(t *testing.T) {
	f := newFounding(t)
	running := must(home.Open(f.home.Dir))
	if err := f.home.Rotate(true); err != nil {
		t.Fatal(err)
	}
	named := must(f.home.Card()).Node
	f.Charter.Regions[0].Nodes[0] = named
	if err := errors.Join(f.home.Rotate(true), running.DeleteRetiredSecrets(f.Charter)); err != nil {
		t.Fatal(err)
	}
	keys := must(home.Open(f.home.Dir)).Keys
	if len(keys.Checkpoint) != 2 || len(keys.TLS) != 2 || len(keys.Cargo) != 3 {
		t.Errorf("it holds %d checkpoint, %d TLS and %d cargo secrets", len(keys.Checkpoint), len(keys.TLS), len(keys.Cargo))
	}
	if keys.CheckpointSecret(named.CheckpointKey) == nil || keys.Public(1) != f.home.Keys.Public(1) {
		t.Error("it has lost the secrets in use, or the next ones")
	}
}

func TestJoinTakesNoRivalToTheCharterHeld(t *testing.T) {
	f := newFounding(t)
	branch := func(reasons ...string) *home.Papers {
		papers := f.papers()
		for _, reason := range reasons {
			amendment := charter.Amendment{Reason: reason}
			amendment.Trustees = &charter.Trustees{Keys: append([]charter.Key{f.Trustees[0].Key(), f.Trustees[1].Key()}, f.Secret(reason).Key()), Quorum: 2}
			if err := papers.Amend(f.Sign(papers.Current.Next(amendment).Draft())); err != nil {
				t.Fatal(err)
			}
		}
		return papers
	}
	if err := f.home.Join(branch("true", "met"), f.certificate); err != nil {
		t.Fatal(err)
	}
	for _, rival := range [][]string{{"coup"}, {"coup", "2"}, {"true", "coup"}, {"coup", "2", "3"}} {
		if err := f.home.Join(branch(rival...), f.certificate); !errors.Is(err, charter.ErrForked) {
			t.Errorf("the rival %q got %v", rival, err)
		}
	}
	if err := f.home.Join(branch("detour", "met", "newest"), f.certificate); err != nil {
		t.Fatal(err)
	}
	held := must(f.home.Papers()).Current
	if held.At(1).MadeBy().Reason != "true" || held.MadeBy().Reason != "newest" {
		t.Errorf("its amendments run from %q to %q", held.At(1).MadeBy().Reason, held.MadeBy().Reason)
	}
}

// Founders must hold the very same bytes, and the cure is to give them all one file.
func TestJoinTakesTheFilesSignaturesForAnAmendmentThatItHolds(t *testing.T) {
	f := newFounding(t)
	draft := f.Charter.Next(charter.Amendment{Reason: "signed twice"}).Draft()
	for _, signers := range [][]*charter.Secret{f.Trustees[:2], f.Trustees[1:]} {
		amendment := must(charter.Sign(draft, signers...))
		papers := f.papers()
		if err := errors.Join(papers.Amend(amendment), f.home.Join(papers, f.certificate)); err != nil {
			t.Fatal(err)
		}
		if held := must(f.home.Papers()).Amendments; len(held) != 1 || string(held[0]) != string(amendment) {
			t.Errorf("it was given\n%s\nand holds\n%s", amendment, held)
		}
	}
}

func TestProxiesNeedAnAddressToListenOnAndTheirOwn(t *testing.T) {
	f := newFounding(t)
	for settings, sound := range map[string]bool{
		`{"listen": ":7410", "from": ["10.1.0.21", "fd00::21"]}`: true,
		`{"listen": ":7410"}`:                          false,
		`{"from": ["10.1.0.21"]}`:                      false,
		`{"listen": ":7410", "from": ["0.0.0.0"]}`:     false,
		`{"listen": ":7410", "from": [""]}`:            false,
		`{"listen": ":7410", "from": ["10.1.0.0/24"]}`: false,
	} {
		os.WriteFile(filepath.Join(f.home.Dir, "config.json"), []byte(`{"proxies": `+settings+`}`), 0o600)
		if _, err := home.Open(f.home.Dir); (err == nil) != sound {
			t.Errorf("%s: %v", settings, err)
		}
	}
}
