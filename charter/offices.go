package charter

import "slices"

// InOffice reports whether a key is a trustee's, or an operator's, a treasurer's or a registrar's in any region.
func (c *Charter) InOffice(key Key) bool {
	return slices.Contains(c.Trustees.Keys, key) || slices.ContainsFunc(c.Regions, func(region Region) bool {
		return slices.Contains(region.Operators, key) || slices.Contains(region.Treasurers, key) || slices.Contains(region.Registrars, key)
	})
}

// Approves reports whether a key may be the second on a treasury's spending. A registrar's may, since many a region has one treasurer.
func (r *Region) Approves(key Key) bool {
	return slices.Contains(r.Treasurers, key) || slices.Contains(r.Registrars, key)
}

// HasOfficer reports whether a key is one of the region's registrars', treasurers' or operators'.
func (r *Region) HasOfficer(key Key) bool {
	return r.Approves(key) || slices.Contains(r.Operators, key)
}

// Dismissed returns a region's officers who have no office there any more, and its treasurers who have not that one.
func (c *Charter) Dismissed(earlier *Charter, region RegionID) (officers, treasurers []Key) {
	was, now := earlier.Region(region), c.Region(region)
	if was == nil {
		return nil, nil
	}
	officers = slices.DeleteFunc(slices.Concat(was.Registrars, was.Treasurers, was.Operators), now.HasOfficer)
	return officers, slices.DeleteFunc(slices.Clone(was.Treasurers), func(key Key) bool { return slices.Contains(now.Treasurers, key) })
}

// Without returns the entry as if some keys held no office.
func (r *Region) Without(keys []Key) *Region {
	if r == nil || len(keys) == 0 {
		return r
	}
	rest := *r
	for _, office := range []*[]Key{&rest.Registrars, &rest.Treasurers, &rest.Operators} {
		*office = slices.DeleteFunc(slices.Clone(*office), func(key Key) bool { return slices.Contains(keys, key) })
	}
	return &rest
}

// Officers lists each of the region's once.
func (r *Region) Officers() (keys []Key) {
	for _, key := range slices.Concat(r.Registrars, r.Treasurers, r.Operators) {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// OfficesOf names those that a key holds in the region.
func (r *Region) OfficesOf(key Key) (offices []string) {
	for i, holders := range [][]Key{r.Registrars, r.Treasurers, r.Operators} {
		if slices.Contains(holders, key) {
			offices = append(offices, [...]string{"registrar", "treasurer", "operator"}[i])
		}
	}
	return offices
}
