package backup

import (
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/internal/store"
)

const (
	checksumsName = "checksums.json"
	// scrubTurns bases, so a week or less, pass between two readings of a file.
	scrubTurns = 7
)

// checksums let a follower find rot in the id files and volumes that it keeps for years and cannot decrypt.
type checksums struct {
	Turn int `json:"turn"`
	// Files has the CRC-32C of each one's ciphertext, by its name in the Dir. One that came just before a crash has none.
	Files map[string]uint32 `json:"files"`
}

func (d Dir) readChecksums() (*checksums, error) {
	sums := &checksums{Files: map[string]uint32{}}
	if err := d.readNote(checksumsName, sums); err != nil && !isAbsentOrBad(err) {
		return nil, err
	}
	return sums, nil
}

// scrub reads the files whose turn it is, and disowns each that has rotted, so that it is sent again.
// It disowns one that has no checksum too, since nothing else could show that it is sound.
func (sums *checksums) scrub(d Dir, held store.Held) error {
	sums.Turn++
	kept := map[string]uint32{}
	for _, dir := range []string{idsDir, volumesDir} {
		files, err := d.files(dir)
		if err != nil {
			return err
		}
		for _, path := range slices.Sorted(maps.Keys(files)) {
			name, hash := dir+"/"+d.FS.PathBase(path), files[path]
			want, known := sums.Files[name]
			if !known {
				delete(held, hash)
				continue
			}
			if int(hash[0])%scrubTurns == sums.Turn%scrubTurns {
				if found, err := d.checksum(path); err != nil || found != want {
					delete(held, hash)
				}
			}
			kept[name] = want
		}
	}
	sums.Files = kept
	return nil
}

func (d Dir) checksum(path string) (uint32, error) {
	file, sum := &pieceReader{dir: d, path: path, uncached: true}, crc32.New(castagnoli)
	defer file.Close()
	_, err := io.Copy(sum, file)
	return sum.Sum32(), err
}
