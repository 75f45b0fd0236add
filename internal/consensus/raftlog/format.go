package raftlog

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckFormat returns an error if dir holds a log that this version cannot
// read. It writes nothing, and leaves damage for Open to find.
func CheckFormat(files vfs.FS, dir string) error {
	names, _ := files.List(dir)
	for _, name := range names {
		path := files.PathJoin(dir, name)
		header := make([]byte, segmentHeaderBytes)
		if !strings.HasSuffix(name, ".log") || readAt(files, path, header, 0) != nil {
			continue
		}
		body, sum := header[:len(header)-4], binary.BigEndian.Uint32(header[len(header)-4:])
		if format := header[len(magic)]; sum == checksum(body) && format != version {
			return fmt.Errorf("%s is in format %d, and this version of the program reads only %d", path, format, version)
		}
	}
	return nil
}
