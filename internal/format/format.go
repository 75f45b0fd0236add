// Package format holds the version numbers of what a node keeps on its disks.
package format

// The formats of the store. It keeps the first until its region activates level 2,
// so that a node can go back to the earlier program until then.
const (
	StoreLevel1 = 12
	StoreLevel2 = 13
)
