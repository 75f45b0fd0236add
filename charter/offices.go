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
