// Package format holds the version numbers of what a node keeps on its disks.
package format

// The formats of the store. It has that of the level which its region has activated,
// so that a node can go back to the earlier program until the next activation.
const (
	StoreLevel1 = 12
	StoreLevel2 = 13
	StoreLevel3 = 14
	StoreLevel4 = 15
	StoreLevel5 = 16

	StoreNewest = StoreLevel5
)
