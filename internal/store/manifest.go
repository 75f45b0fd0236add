package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's manifest is in LevelDB's log format: blocks of chunks, each of which has a checksum, a length and a type before its data.
const (
	manifestBlockBytes = 32 << 10
	chunkHeaderBytes   = 7
)

var chunkChecksums = crc32.MakeTable(crc32.Castagnoli)

// checkManifest refuses a manifest that is damaged before its end. Pebble would take the damage
// for the end, open as an older store, and delete every table that the rest names.
//
// Each record is synced before the next is written. So a crash can tear only the last, and
// a record that begins after a bad chunk proves that the chunk was once sound.
func checkManifest(fs vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, fs)
	if err != nil || !found.Exists {
		return err
	}
	file, err := fs.Open(found.ManifestFilename)
	if err != nil {
		return err
	}
	manifest, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	end := endOfSoundChunks(manifest)
	for at := end + 1; at < len(manifest); at++ {
		if _, beginsRecord := readChunk(manifest[at:]); beginsRecord {
			return fmt.Errorf("%s is damaged at byte %d of %d", found.ManifestFilename, end, len(manifest))
		}
	}
	return nil
}

func endOfSoundChunks(manifest []byte) (end int) {
	for end < len(manifest) {
		length, _ := readChunk(manifest[end:])
		if length == 0 {
			break
		}
		end += length
		if padding := manifestBlockBytes - end%manifestBlockBytes; padding < chunkHeaderBytes {
			end += padding
		}
	}
	return end
}

// readChunk returns the whole length of the chunk with which some bytes begin, or zero if that is not sound.
func readChunk(from []byte) (length int, beginsRecord bool) {
	const fullType, firstType, lastType = 1, 2, 4
	if len(from) < chunkHeaderBytes {
		return 0, false
	}
	length, kind := chunkHeaderBytes+int(binary.LittleEndian.Uint16(from[4:])), from[6]
	if kind < fullType || kind > lastType || length > len(from) {
		return 0, false
	}
	sum := crc32.Checksum(from[6:length], chunkChecksums)
	if masked := (sum>>15 | sum<<17) + 0xa282ead8; masked != binary.LittleEndian.Uint32(from) {
		return 0, false
	}
	return length, kind <= firstType
}
