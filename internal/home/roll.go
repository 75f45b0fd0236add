package home

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
)

// A Roll reads the directory of public files from which a charter is drafted, and later its amendments:
//
//	authority.crt
//	*trustee*.pub
//	REGION/*.card, of which *spare*.card are the spares
//	REGION/*registrar*.pub, *treasurer*.pub, *operator*.pub
//	REGION/*follower*.pub
//
// Names may be in capitals, as on a stick. A key or card that has no place is an error.
type Roll struct {
	// PassOver is told of everything else that is not used, but for what computers leave on drives.
	PassOver func(path string)
	// Judge, if set, has the last word on each region, whose nodes stand at these sites.
	Judge func(region *charter.Region, sites map[string][]charter.NodeID) error
}

var litter = []string{"thumbs.db", "desktop.ini", "system volume information", "$recycle.bin", "lost+found", "__macosx"}

// A rollEntry has its name in small letters.
type rollEntry struct {
	path, name string
	isDir      bool
}

func listRoll(dir string) (listed []rollEntry, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path, name := filepath.Join(dir, entry.Name()), strings.ToLower(entry.Name())
		if strings.HasPrefix(name, ".") || slices.Contains(litter, name) {
			continue
		}
		target, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		listed = append(listed, rollEntry{path, name, target.IsDir()})
	}
	slices.SortStableFunc(listed, func(a, b rollEntry) int { return cmp.Compare(a.name, b.name) })
	return listed, nil
}

func (e rollEntry) holds(role string) bool {
	return !e.isDir && strings.HasSuffix(e.name, ".pub") && strings.Contains(e.name, role)
}

// RegionName returns the name of the region that a directory in a roll is for.
func RegionName(dir string) string { return strings.ToLower(filepath.Base(dir)) }

// Authority returns the authority's certificate.
func (Roll) Authority(roll string) ([]byte, error) {
	entries, err := listRoll(roll)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(roll, AuthorityFile)
	if at := slices.IndexFunc(entries, func(e rollEntry) bool { return e.name == AuthorityFile }); at >= 0 {
		path = entries[at].path
	}
	certificate, err := ReadDocument(path)
	if strings.Contains(string(certificate), "PRIVATE KEY") {
		return nil, fmt.Errorf("%s holds a secret, which the charter would publish: copy only the authority's certificate", path)
	}
	return certificate, err
}

// Trustees reads the trustees.
func (r Roll) Trustees(roll string, quorum int) (charter.Trustees, error) {
	entries, err := listRoll(roll)
	if err != nil {
		return charter.Trustees{}, err
	}
	for _, entry := range entries {
		if !entry.isDir && !entry.holds("trustee") && entry.name != AuthorityFile {
			if err := r.leaveOut(entry, "here a key's name contains \"trustee\" and ends in .pub; officers' keys and cards go in their region's directory"); err != nil {
				return charter.Trustees{}, err
			}
		}
	}
	keys, err := rollKeys(roll, entries, "trustee")
	return charter.Trustees{Keys: keys, Quorum: quorum}, err
}

// Regions reads the regions of a founding, and numbers them from 1.
func (r Roll) Regions(roll string, authority []byte) (regions []charter.Region, err error) {
	entries, err := listRoll(roll)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.isDir {
			region, err := r.Region(entry.path, charter.Region{ID: charter.RegionID(len(regions) + 1)}, authority)
			if err != nil {
				return nil, err
			}
			regions = append(regions, region)
		}
	}
	return regions, nil
}

// Region returns a region's entry with the name, nodes, spares, follower and officers that its directory gives it.
func (r Roll) Region(dir string, region charter.Region, authority []byte) (_ charter.Region, err error) {
	if region.Hostname, err = Hostname(authority, RegionName(dir)); err != nil {
		return region, err
	}
	return r.Members(dir, region)
}

// Members is Region without the hostname, for which it takes the authority.
func (r Roll) Members(dir string, region charter.Region) (charter.Region, error) {
	region.Name, region.Nodes, region.Spares, region.Follower = RegionName(dir), nil, nil, charter.Key{}
	if err := charter.CheckRegionName(region.Name); err != nil {
		return region, fmt.Errorf("%s is taken for a region's directory, but %w", dir, err)
	}
	entries, err := listRoll(dir)
	if err != nil {
		return region, err
	}
	sites := map[string][]charter.NodeID{}
	for _, entry := range entries {
		switch {
		case entry.holds("registrar"), entry.holds("treasurer"), entry.holds("operator"), filepath.Ext(entry.name) == ".crt":
		case entry.holds("follower") && region.Follower != charter.Key{}:
			return region, fmt.Errorf("%s is the key of a second follower, and a region has one", entry.path)
		case entry.holds("follower"):
			if region.Follower, err = ReadPublicKey(entry.path); err != nil {
				return region, err
			}
		case filepath.Ext(entry.name) == ".card":
			card, err := ReadCard(entry.path)
			if err != nil {
				return region, err
			} else if card.Region != region.Name {
				return region, fmt.Errorf("%s is the card of a node of %s", entry.path, card.Region)
			}
			site, err := ParseSite(card.Site)
			if err != nil {
				return region, fmt.Errorf("%s: %w", entry.path, err)
			}
			if strings.Contains(entry.name, "spare") {
				region.Spares = append(region.Spares, card.Node)
			} else {
				region.Nodes, sites[site] = append(region.Nodes, card.Node), append(sites[site], card.Node.ID)
			}
		default:
			if err := r.leaveOut(entry, `here a card's name ends in .card, and a key's contains "registrar", "treasurer", "operator" or "follower" and ends in .pub`); err != nil {
				return region, err
			}
		}
	}
	for _, machines := range [][]charter.Node{region.Nodes, region.Spares} {
		slices.SortFunc(machines, func(a, b charter.Node) int { return cmp.Compare(a.ID, b.ID) })
	}
	var errs [3]error
	region.Registrars, errs[0] = rollKeys(dir, entries, "registrar")
	region.Treasurers, errs[1] = rollKeys(dir, entries, "treasurer")
	region.Operators, errs[2] = rollKeys(dir, entries, "operator")
	if err = cmp.Or(errs[:]...); err == nil && r.Judge != nil {
		err = r.Judge(&region, sites)
	}
	return region, err
}

// RegionDir returns the directory of a region in a roll, however its name is capitalised.
func RegionDir(roll, region string) string {
	entries, _ := listRoll(roll)
	if at := slices.IndexFunc(entries, func(e rollEntry) bool { return e.name == region }); at >= 0 {
		return entries[at].path
	}
	return filepath.Join(roll, region)
}

// Cards returns the cards in a region's directory, by node.
func Cards(dir string) (cards []Card, err error) {
	entries, err := listRoll(dir)
	for _, entry := range entries {
		if filepath.Ext(entry.name) == ".card" {
			card, err := ReadCard(entry.path)
			if err != nil {
				return nil, err
			}
			cards = append(cards, card)
		}
	}
	slices.SortFunc(cards, func(a, b Card) int { return cmp.Compare(a.Node.ID, b.Node.ID) })
	return cards, err
}

// leaveOut goes by content as well as by name, since a mail program may have added ".txt".
func (r Roll) leaveOut(entry rollEntry, rule string) error {
	if _, err := ReadKeyFile(entry.path); err == nil {
		return fmt.Errorf("%s is a secret key, which should never leave its owner: the roll takes the file that ends in .pub", entry.path)
	}
	_, notKey := readHexKey(entry.path)
	card, _ := ReadCard(entry.path)
	if notKey == nil || card.Region != "" || slices.Contains([]string{".pub", ".card"}, filepath.Ext(entry.name)) {
		return fmt.Errorf("%s would be left out of the charter: %s. Rename it, or take it out of the roll", entry.path, rule)
	}
	r.PassOver(entry.path)
	return nil
}

func rollKeys(dir string, entries []rollEntry, role string) (keys []charter.Key, err error) {
	var paths []string
	for _, entry := range entries {
		if !entry.holds(role) {
			continue
		}
		key, err := ReadPublicKey(entry.path)
		if err != nil {
			return nil, err
		}
		if at := slices.Index(keys, key); at >= 0 {
			return nil, fmt.Errorf("%s and %s are one key, which is used twice", paths[at], entry.path)
		}
		keys, paths = append(keys, key), append(paths, entry.path)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("there is no %s: nothing matches %s", role, filepath.Join(dir, "*"+role+"*.pub"))
	}
	return keys, nil
}
