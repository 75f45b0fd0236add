// Package renewal makes the certificates of a whole roll's machines, and installs them on nodes that go on running.
package renewal

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// A Certified is a card, and the file beside it that has its certificate.
type Certified struct {
	Card home.Card
	File string
}

// Certify writes no certificate unless every card can have one.
func Certify(authority *home.Authority, cards []string) ([]Certified, error) {
	all, certificates := make([]Certified, len(cards)), make([][]byte, len(cards))
	for i, path := range cards {
		card, err := home.ReadCard(path)
		if err != nil {
			return nil, err
		}
		if err := checkFiledUnderItsRegion(path, card); err != nil {
			return nil, err
		}
		if certificates[i], err = authority.Certify(card, authority.Hosts()...); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all[i] = Certified{card, strings.TrimSuffix(path, filepath.Ext(path)) + ".crt"}
	}
	for i, one := range all {
		if err := durable.WriteFile(one.File, certificates[i], 0o644); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// checkFiledUnderItsRegion keeps one region's operator from getting a certificate
// for another's name. They write the card, but the secretary files it.
func checkFiledUnderItsRegion(path string, card home.Card) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	if filed := home.RegionName(filepath.Dir(path)); filed != card.Region {
		return failure.Newf("%s is filed under %s, but asks to be certified as a node of %q", path, filed, card.Region).
			Hinting("keep each card in the roll, in the directory of the region that sent it")
	}
	return nil
}

// Cards returns the path of every card in a roll.
func Cards(roll string) (cards []string, err error) {
	regions, err := os.ReadDir(roll)
	for _, region := range regions {
		cards = append(cards, filesIn(filepath.Join(roll, region.Name()), ".card")...)
	}
	if err == nil && len(cards) == 0 {
		err = failure.Usagef("%s holds no cards", roll).Hinting("name the roll, which has a directory of cards for each region")
	}
	return cards, err
}

// filesIn leaves out the hidden companions that some systems write beside every file.
func filesIn(dir, extension string) (paths []string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); strings.EqualFold(filepath.Ext(name), extension) && !strings.HasPrefix(name, ".") {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

// An Outcome says when one node's certificate now lapses, or why it was not renewed.
type Outcome struct {
	Region string         `json:"region"`
	Node   charter.NodeID `json:"node"`
	Lapses charter.Time   `json:"lapses,omitempty"`
	Error  string         `json:"error,omitempty"`
}

// Install offers each of an operator's nodes all that region's certificates in a roll. The node picks its own.
func Install(ctx context.Context, operator *keyring.Actor, roll string) ([]Outcome, error) {
	dir := home.RegionDir(roll, operator.Region.Name)
	var certificates []byte
	for _, path := range filesIn(dir, ".crt") {
		certificate, err := home.ReadCertificate(path)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate...)
	}
	if certificates == nil {
		return nil, failure.Usagef("%s holds no certificates", dir).Hinting(`the secretary makes them, with "islandline renew ROLL --authority DIR"`)
	}
	outcomes := make([]Outcome, len(operator.Region.Nodes))
	var installing sync.WaitGroup
	for i, node := range operator.Region.Nodes {
		installing.Go(func() {
			renewed, err := operator.Pin(i).RenewCertificate(ctx, certificates)
			if outcomes[i] = (Outcome{Region: operator.Region.Name, Node: node.ID, Lapses: renewed.Lapses}); err != nil {
				outcomes[i].Error = failure.Cause(err)
			}
		})
	}
	installing.Wait()
	return outcomes, nil
}
