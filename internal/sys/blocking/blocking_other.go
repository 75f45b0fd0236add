//go:build !linux || !(amd64 || arm64)

package blocking

// SyncData is the file's own.
func SyncData(file File) error { return file.SyncData() }
