// Package home keeps the files that a node or a person needs on their own
// machine: settings, secrets, the charter and certificates.
//
// A node's home is one directory, which may be moved or copied:
//
//	config.json   what the operator chose
//	keys.json     the node's secrets, made here and never sent anywhere
//	api.key       the secret of its API certificate
//	node.card     all that is public about it, for the charter's drafters
//	charter       the founding charter, followed by its amendments
//	api.crt       its API certificate, from the cooperative's authority
//	departed      the nodes that it has seen leave the region, and never hears again
//	founded       present once this node has founded or joined its region
//	lineage       which history of its region it belongs to
//	backups.json  what it has heard of its region's backups, and which key may follow the log
//	followers-entry.json  what the follower showed it before an election, until that is looked up
//	data/         the ledger, unless the config puts it elsewhere
//	courier/      cargo relayed for other regions
package home

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	configFile      = "config.json"
	keysFile        = "keys.json"
	apiKeyFile      = "api.key"
	cardFile        = "node.card"
	charterFile     = "charter"
	certificateFile = "api.crt"
	departedFile    = "departed"
	foundedFile     = "founded"
)

// A Home is a node's directory, with its settings and secrets read.
type Home struct {
	Dir    string
	Config Config
	Keys   *charter.NodeKeys
}

// Create makes a home and the node's secrets. It never replaces a secret. The
// config is written last, so a home that lacks one was cut short, and Create
// finishes it with the secrets that it finds.
func Create(dir string, config Config) (*Home, error) {
	if err := durable.MakeDir(durable.Local, dir, 0o700); err != nil {
		return nil, err
	}
	h := &Home{Dir: dir, Config: config}
	if durable.Exists(h.path(configFile)) {
		return nil, fmt.Errorf("%s: %w", h.path(configFile), fs.ErrExist)
	}
	if _, err := os.Lstat(h.CharterFile()); !errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(err, fmt.Errorf("%s: %w", h.CharterFile(), fs.ErrExist))
	}
	if err := h.createKeys(); err != nil {
		return nil, err
	}
	return h, h.Save()
}

// createKeys makes whichever secrets the home lacks.
func (h *Home) createKeys() error {
	err := durable.CreateFile(h.path(keysFile), marshal(charter.NewNodeKeys()), secret)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	_, err = createCertificateKey(h.path(apiKeyFile))
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return h.readKeys()
}

// Open reads a home.
func Open(dir string) (*Home, error) {
	h := &Home{Dir: dir}
	if err := readJSON(h.path(configFile), &h.Config); err != nil {
		return nil, err
	}
	if err := errors.Join(h.Config.Proxies.check(), h.Config.Archive.Check()); err != nil {
		return nil, fmt.Errorf("%s: %w", h.path(configFile), err)
	}
	if err := h.readKeys(); err != nil {
		return nil, err
	}
	return h, nil
}

func (h *Home) readKeys() error {
	if err := readJSON(h.path(keysFile), &h.Keys); err != nil {
		return err
	}
	if h.Keys == nil || len(h.Keys.Checkpoint) == 0 || len(h.Keys.TLS) == 0 || len(h.Keys.Cargo) == 0 {
		return fmt.Errorf("%s lacks a key", h.path(keysFile))
	}
	return nil
}

// Save writes the config, and the card that follows from it.
func (h *Home) Save() error {
	card, err := h.Card()
	if err != nil {
		return err
	}
	if err := card.Write(h.CardFile()); err != nil {
		return err
	}
	return durable.WriteFile(h.path(configFile), marshal(h.Config), public)
}

// Join installs a charter that names this node, and its API certificate. Both
// may be installed again, to renew the one or bring the other up to date.
// A charter that is a rival to the one held is refused with charter.ErrForked.
func (h *Home) Join(papers *Papers, certificate []byte) error {
	switch held, err := h.Papers(); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !held.SameFounding(papers):
		return errors.New("this node belongs to another network")
	default:
		if err := held.extend(papers); err != nil {
			return err
		}
		papers = held
	}
	region, err := h.Region(papers.Current)
	if err != nil {
		return err
	}
	if region.Machine(h.Config.Node) == nil {
		return fmt.Errorf("node %d of %s has been replaced", h.Config.Node, region.Name)
	}
	if err := h.checkCertificate(certificate, papers.Current.Authority, region.Hostname); err != nil {
		return err
	}
	if err := durable.WriteFile(h.CertificateFile(), certificate, public); err != nil {
		return err
	}
	return papers.Write(h.CharterFile())
}

// Region returns this node's region, provided that the charter names this node or spare,
// or once did, by a TLS key that it holds. It may lack its checkpoint key, as a home
// from before a rotation does: its vote may be needed for the amendment that mends that.
func (h *Home) Region(c *charter.Charter) (*charter.Region, error) {
	region := c.RegionNamed(h.Config.Region)
	if region == nil {
		return nil, fmt.Errorf("the charter has no region %s", h.Config.Region)
	}
	// A node that the charter has dropped votes until its successor does.
	node := cmp.Or(c.LastEntry(region.ID, h.Config.Node), region.Spare(h.Config.Node))
	if node == nil {
		return nil, fmt.Errorf("the charter has no node %d in %s", h.Config.Node, region.Name)
	}
	if h.Keys.TLSSecret(node.TLSKey) == nil {
		return nil, fmt.Errorf("the charter names other keys for node %d of %s than those in %s", node.ID, region.Name, h.Dir)
	}
	return region, nil
}

// Papers returns the installed charter.
func (h *Home) Papers() (*Papers, error) { return ReadPapers(h.CharterFile()) }

// Certificate returns the installed API certificate with its secret.
func (h *Home) Certificate() (tls.Certificate, error) {
	return tls.LoadX509KeyPair(durable.Locate(h.CertificateFile()), h.path(apiKeyFile))
}

// SecretFiles returns the paths of all that must never leave the node.
func (h *Home) SecretFiles() []string { return []string{h.path(keysFile), h.path(apiKeyFile)} }

func (h *Home) CharterFile() string     { return h.path(charterFile) }
func (h *Home) CardFile() string        { return h.path(cardFile) }
func (h *Home) CertificateFile() string { return h.path(certificateFile) }

// path resolves a name against the home, unless it is absolute.
func (h *Home) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(h.Dir, name)
}
