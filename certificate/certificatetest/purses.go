package certificatetest

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// FoundingLoad returns a load from some region, for the purse that its own keys found.
func FoundingLoad(home charter.RegionID, load certificate.Export) certificate.Export {
	deed := certificate.Deed{Founders: load.Keys}
	load.Purse = &certificate.PurseDetails{Anchor: deed.Anchor(charter.Address{Region: home, Account: load.Payer}), Deed: deed}
	return load
}

// FoundingChange is FoundingLoad for a visitor change.
func FoundingChange(home charter.RegionID, change certificate.VisitorChange) certificate.VisitorChange {
	return WithDeed(home, certificate.Deed{Founders: change.Keys}, change)
}

// WithDeed returns a visitor change from some region, for the purse that a deed founds.
func WithDeed(home charter.RegionID, deed certificate.Deed, change certificate.VisitorChange) certificate.VisitorChange {
	change.Anchor, change.Deed = deed.Anchor(charter.Address{Region: home, Account: change.Home}), deed
	return change
}
