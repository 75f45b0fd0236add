// Package pagecache tells a read that would wait for the disk from one that would not,
// so that a goroutine can give up what it holds before it waits.
package pagecache

// A File is one that may have a descriptor, as Pebble's do. One in memory has none.
type File interface{ Fd() uintptr }

// A Simulated file says for itself what is cold, since no real disk can be made to be slow.
type Simulated interface{ IsCold(offset int64) bool }

const noDescriptor = ^uintptr(0)

// An Aside runs a wait for the disk, having put down whatever must not be held meanwhile.
// If it fails, the read is to be given up.
type Aside func(wait func()) error

// Fetch returns when the page that holds an offset can be read from memory, for all that the system
// will say. If that takes the disk, it waits aside. A nil Aside leaves the wait to the read itself.
// It reports no fault of the file's, which the read will meet.
func (aside Aside) Fetch(file File, offset int64) error {
	if aside == nil || !needsDisk(file, offset) {
		return nil
	}
	return aside(func() { await(file.Fd(), offset) })
}

func needsDisk(file File, offset int64) bool {
	if simulated, is := file.(Simulated); is {
		return simulated.IsCold(offset)
	}
	return file.Fd() != noDescriptor && isCold(file.Fd(), offset)
}

// Read reports whether memory alone could fill the whole buffer.
func Read(file File, into []byte, offset int64) bool {
	if _, isSimulated := file.(Simulated); isSimulated || file.Fd() == noDescriptor {
		return false
	}
	n, err := readWithoutWaiting(file.Fd(), into, offset)
	return err == nil && n == len(into)
}
