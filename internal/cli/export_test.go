package cli

import (
	"kestrelsound.coop/islandline/internal/office"
)

// TakeMemoryForDrives lets a directory in memory stand for a mounted drive.
func TakeMemoryForDrives() { office.LostAtReboot = func(string) bool { return false } }
