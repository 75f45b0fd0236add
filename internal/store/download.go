package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/internal/store/chunked"
)

// Peers are the other replicas of a store.
type Peers interface {
	// Ask takes a request to one's Store.ServeTransfer, and returns the reply.
	Ask(peer uint64, request []byte) ([]byte, error)
	// Together runs so many jobs, at once if it can, and returns when all have ended.
	Together(jobs int, job func(i int))
}

// busyDonors share a download's pieces, and the others are asked only for what those lack.
// Three send more than a slow disk takes, and in a region of five that spares the leader.
const busyDonors = 3

// donors are the peers that some downloads ask, best first. One that fails to answer is dropped.
type donors struct {
	peers Peers

	mu   sync.Mutex
	ids  []uint64
	turn int
}

func newDonors(peers Peers, ids []uint64) *donors {
	return &donors{peers: peers, ids: slices.Clone(ids)}
}

// inTurn returns the donors in the order in which to ask for the next piece.
func (d *donors) inTurn() []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.ids) == 0 {
		return nil
	}
	busy := min(len(d.ids), busyDonors)
	d.turn = (d.turn + 1) % busy
	return slices.Concat(d.ids[d.turn:busy], d.ids[:d.turn], d.ids[busy:])
}

func (d *donors) drop(id uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ids = slices.DeleteFunc(d.ids, func(other uint64) bool { return other == id })
}

func (d *donors) sourceOf(file chunked.File) chunked.Source {
	return func(piece int, pass func([]byte) bool) ([]byte, error) {
		for _, id := range d.inTurn() {
			data, err := d.peers.Ask(id, pieceRequest{file, piece}.encode())
			if err != nil {
				d.drop(id)
			} else if pass(data) {
				return data, nil
			}
		}
		return nil, fmt.Errorf("no node in reach has a sound copy of piece %d of %s", piece, file.Name)
	}
}

// A Download is one of the store's immutable files on its way from peers, in whole or in part.
// Each piece is checked against the hash by which the rows name the file.
type Download struct {
	file   chunked.File
	source chunked.Source
	repair *chunked.Repair // nil once it has ended
	finish func() error
	done   bool
}

// download fetches a file into a directory, where it has its own name only once it is whole
// and durable. It starts from what an earlier one left, or else from a spare.
func (s *Store) download(file chunked.File, dir string, spares []string, from *donors) (*Download, error) {
	fs := s.config.FS
	whole := fs.PathJoin(dir, file.Name)
	unfinished := whole + chunked.Unfinished
	if s.hasTrailer(whole, file) {
		return &Download{file: file, finish: func() error { return nil }}, nil
	}
	if info, err := fs.Stat(unfinished); err != nil || info.Size() > file.Size {
		_ = fs.Remove(unfinished) // It may not exist.
		s.linkSpare(file, spares, unfinished)
	}
	repair, err := chunked.BeginRepair(fs, unfinished, file)
	if err != nil {
		return nil, err
	}
	finish := func() error {
		if err := fs.Rename(unfinished, whole); err != nil {
			return err
		}
		return chunked.SyncDir(fs, dir)
	}
	return &Download{file: file, source: from.sourceOf(file), repair: repair, finish: finish}, nil
}

// linkSpare gives a second name to a file that was once this very one, if any of some directories
// has it. That takes no room, and only its bad pieces need be fetched.
func (s *Store) linkSpare(file chunked.File, dirs []string, path string) {
	fs := s.config.FS
	for _, dir := range dirs {
		spare := fs.PathJoin(dir, file.Name)
		if s.hasTrailer(spare, file) && fs.Link(spare, path) == nil {
			return
		}
	}
}

// sparesIn returns the directories of that name in the stores that this one has replaced.
func (s *Store) sparesIn(name string) (dirs []string) {
	for _, store := range s.config.Spares {
		dirs = append(dirs, s.config.FS.PathJoin(store, name))
	}
	return dirs
}

// hasTrailer reports whether what lies at a path is as long as a file, and ends as it does.
func (s *Store) hasTrailer(path string, file chunked.File) bool {
	held, err := s.config.FS.Open(path)
	if err != nil {
		return false
	}
	defer held.Close()
	info, err := held.Stat()
	if err != nil || info.Size() != file.Size {
		return false
	}
	_, err = file.AppendPiece(nil, held, 0)
	return err == nil
}

// Step sees to one piece, and returns its length. After an error, Close it and begin again.
func (d *Download) Step() (bytes int, err error) {
	if d.repair != nil {
		if bytes, err = d.repair.Step(d.source); err != nil || !d.repair.Done() {
			return bytes, err
		}
	}
	if err = d.Close(); err == nil {
		err = d.finish()
	}
	d.done = err == nil
	return bytes, err
}

// Done reports whether the file is whole, and where it belongs.
func (d *Download) Done() bool { return d.done }

// Close leaves what has come on the disk. There is no need once it is Done.
func (d *Download) Close() error {
	if d.repair == nil {
		return nil
	}
	repair := d.repair
	d.repair = nil
	return repair.Close()
}

// fetchedDir holds closed volumes until they can go on the shelf.
const fetchedDir = "fetched"

func (s *Store) path(names ...string) string {
	return s.config.FS.PathJoin(append([]string{s.config.Dir}, names...)...)
}

func (s *Store) spareVolumeDirs() []string {
	return slices.Concat(s.sparesIn(volumesDir), s.sparesIn(orphansDir), []string{s.path(orphansDir)})
}

// UnshelvedVolumes names the files of the stores that this one has replaced, and those that it
// has set aside or fetched, which it may yet put on its shelf as closed volumes. None has been checked.
func (s *Store) UnshelvedVolumes() (names []string) {
	for _, dir := range append(s.spareVolumeDirs(), s.path(fetchedDir)) {
		held, _ := s.config.FS.List(dir) // Most stores have no such directory.
		names = append(names, held...)
	}
	return names
}

func (s *Store) downloadVolume(file chunked.File, from *donors) (*Download, error) {
	if err := makeDir(s.config.FS, s.path(fetchedDir)); err != nil {
		return nil, err
	}
	return s.download(file, s.path(fetchedDir), s.spareVolumeDirs(), from)
}

// FetchVolume begins to fetch a closed volume that is missing. The newest seal must be in order.
func (s *Store) FetchVolume(number uint64, peers Peers, ids []uint64) (*Download, error) {
	labels := s.Volumes()
	if number == 0 || number > uint64(len(labels)) {
		return nil, fmt.Errorf("volume %d: %w", number, errNotClosed)
	}
	if err := s.CheckSeal(); err != nil {
		return nil, err
	}
	d, err := s.downloadVolume(labels[number-1].File(), newDonors(peers, ids))
	if err != nil {
		return nil, err
	}
	arrive := d.finish
	d.finish = func() error {
		if err := arrive(); err != nil {
			return err
		}
		path := s.path(fetchedDir, d.file.Name)
		err := s.AddVolume(number, path)
		if errors.Is(err, chunked.ErrDamaged) { // It has been corrupted while it waited. The next try checks it.
			return errors.Join(err, s.config.FS.Rename(path, path+chunked.Unfinished))
		}
		return err
	}
	return d, nil
}
