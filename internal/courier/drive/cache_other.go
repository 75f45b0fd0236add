//go:build !linux

package drive

func dropCache(string) {}
