package volume

import "kestrelsound.coop/islandline/internal/store/chunked"

// An Archive has closed volumes that have left the shelf. Only Read waits for it.
type Archive interface {
	// IsSecured reports whether a volume has been read back from the archive, which may be out of reach now.
	IsSecured(Label) bool
	// InReach reports whether there was lately a copy to read.
	InReach(Label) bool
	// Adopt takes a peer's word that a volume is secured, unless this archive is known to lack it.
	Adopt(Label) bool
	// Read returns a part of a volume's file, from the first copy in which it passes. Otherwise it returns an OutOfReach.
	Read(secret []byte, label Label, offset, length int64, pass func([]byte) bool) ([]byte, error)
}

type noArchive struct{}

func (noArchive) IsSecured(Label) bool { return false }
func (noArchive) InReach(Label) bool   { return false }
func (noArchive) Adopt(Label) bool     { return false }
func (noArchive) Read(_ []byte, label Label, _, _ int64, _ func([]byte) bool) ([]byte, error) {
	return nil, OutOfReach{Volume: label.Number}
}

// IsArchived reports whether the archive has a volume, in reach or not.
func (s *Shelf) IsArchived(label Label) bool {
	return s.Archive.IsSecured(label) || s.Archive.InReach(label)
}

func (s *Shelf) outOfReach(label Label) error { return OutOfReach{label.Number, s.IsArchived(label)} }

// FromArchive returns the source of a volume's pieces there.
func (s *Shelf) FromArchive(label Label) chunked.Source {
	return func(piece int, pass func([]byte) bool) ([]byte, error) {
		offset, length := label.File().Span(piece)
		return s.readArchived(label, offset, length, pass)
	}
}

func (s *Shelf) readArchived(label Label, offset, length int64, pass func([]byte) bool) ([]byte, error) {
	secret, err := s.Secret()
	if err != nil {
		return nil, OutOfReach{label.Number, true} // The store has stopped.
	}
	return s.Archive.Read(secret, label, offset, length, pass)
}

// readArchived never returns Damaged, which would blame this disk.
func (r *Reader) readArchived(label Label, first uint64, buffer []byte) ([]byte, error) {
	if !r.shelf.Archive.InReach(label) {
		return nil, r.shelf.outOfReach(label)
	}
	var pages []byte
	var err error
	read := func() {
		pages, err = r.shelf.readArchived(label, int64(first-label.First)*PageBytes, int64(len(buffer)), func(pages []byte) bool {
			return isSound(pages, first)
		})
	}
	if r.Aside == nil {
		read()
	} else if abandoned := r.Aside(read); abandoned != nil {
		return nil, abandoned
	}
	if pages = soundPages(pages, first); len(pages) == PageBytes {
		r.remember(first, pages)
	}
	return buffer[:copy(buffer, pages)], err
}

// mostFetched is some ten times the pages from which one outcome's proof is cut, which its neighbours' need again.
const mostFetched = 64

func (r *Reader) remember(number uint64, page []byte) {
	if r.fetched == nil || len(r.fetched) == mostFetched {
		r.fetched = map[uint64][]byte{}
	}
	r.fetched[number] = page
}
