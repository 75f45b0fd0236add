package cli

// TakeMemoryForDrives lets a directory in memory stand for a mounted drive.
func TakeMemoryForDrives() { lostAtReboot = func(string) bool { return false } }
