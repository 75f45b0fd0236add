package home

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A roll is a directory of public files from which a charter is drafted, and
// later its amendments:
//
//	authority.crt
//	*trustee*.pub
//	REGION/*.card
//	REGION/*registrar*.pub, *treasurer*.pub, *operator*.pub

// RollTrustees reads the trustees in a roll.
func RollTrustees(roll string, quorum int) (charter.Trustees, error) {
	keys, err := rollKeys(roll, "trustee")
	return charter.Trustees{Keys: keys, Quorum: quorum}, err
}

// RollRegion returns a region's entry with the name, nodes and officers that
// its directory in a roll gives it.
func RollRegion(dir string, region charter.Region, authority []byte) (_ charter.Region, err error) {
	region.Name, region.Nodes = filepath.Base(dir), nil
	if region.Hostname, err = Hostname(authority, region.Name); err != nil {
		return region, err
	}
	cards, _ := filepath.Glob(filepath.Join(dir, "*.card"))
	for _, path := range cards {
		card, err := ReadCard(path)
		if err != nil {
			return region, err
		} else if card.Region != region.Name {
			return region, fmt.Errorf("%s is the card of a node of %s", path, card.Region)
		}
		region.Nodes = append(region.Nodes, card.Node)
	}
	slices.SortFunc(region.Nodes, func(a, b charter.Node) int { return cmp.Compare(a.ID, b.ID) })
	var errs [3]error
	region.Registrars, errs[0] = rollKeys(dir, "registrar")
	region.Treasurers, errs[1] = rollKeys(dir, "treasurer")
	region.Operators, errs[2] = rollKeys(dir, "operator")
	return region, errors.Join(errs[:]...)
}

func rollKeys(dir, role string) (keys []charter.Key, err error) {
	pattern := filepath.Join(dir, "*"+role+"*.pub")
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		return nil, fmt.Errorf("there is no %s: nothing matches %s", role, pattern)
	}
	for _, path := range paths {
		key, err := ReadPublicKey(path)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
