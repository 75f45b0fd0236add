package home

import (
	"errors"
	"io/fs"
)

// ErrFounded means that a node has already taken part in a founding.
var ErrFounded = errors.New("this node has already helped to found its region")

// Found makes the node one of its region's founders. It works once in a home's
// life: were a node with an emptied disk to found again, it could help to elect
// a leader that knows nothing of the payments made since.
func (h *Home) Found() error {
	err := CreateFile(h.path(foundedFile), []byte("Never remove this file.\n"), public)
	if errors.Is(err, fs.ErrExist) {
		return ErrFounded
	}
	return err
}
