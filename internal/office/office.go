// Package office is what the commands of package cli do, apart from their flags and their results' wording.
//
// An [Office] is the directory of a member or an officer, with the charter that it holds and the
// connections that one command has made. Each package below this one does one job in it, such as
// keyring with its keys and outbox with its orders. None of them writes to the standard output.
package office

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/device"
	"kestrelsound.coop/islandline/order"
)

// DemoDir is the office of the demo, in the working directory.
const DemoDir = "islandline-demo"

// Options are those of the command line that every command takes.
type Options struct {
	Dir, As, Region, Account string
	Era                      order.Era
	Timeout                  time.Duration
	PassphraseFile           string

	Given Given
}

// An Office is one command's use of a directory that holds "charter", its "fingerprint", "keys/", the
// unanswered "orders/", the amendments that were "signed/", the "uncopied/" orders, and "backup.pub".
type Office struct {
	Options
	// Ctx ends on Ctrl-C. Each request to a region takes patience from it.
	Ctx context.Context
	// Stderr takes remarks that are no part of the command's result.
	Stderr io.Writer

	// Papers and charter are set by ReadCharter.
	Papers  *home.Papers
	Charter *charter.Charter
	cleanUp []func()
}

// AtClose has [Office.Close] call a function.
func (o *Office) AtClose(clean func()) { o.cleanUp = append(o.cleanUp, clean) }

// Close lets go of every connection and file that the command has used.
func (o *Office) Close() { o.closeFrom(0) }

// Mark returns a function that lets go of all that the command has used since this call.
func (o *Office) Mark() (closeSince func()) {
	first := len(o.cleanUp)
	return func() { o.closeFrom(first) }
}

func (o *Office) closeFrom(first int) {
	for _, clean := range o.cleanUp[first:] {
		clean()
	}
	o.cleanUp = o.cleanUp[:first]
}

// Path joins names to the directory's.
func (o *Office) Path(names ...string) string {
	dir := o.Dir
	if dir == "" && Exists(DemoDir) {
		dir = DemoDir
	} else if dir == "" {
		dir = configDir()
	}
	return filepath.Join(dir, filepath.Join(names...))
}

func configDir() string {
	config, _ := os.UserConfigDir()
	return filepath.Join(config, "islandline")
}

// Exists is true of a broken link too.
func Exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// ReadCharter reads it only once, and holds it to the directory's pin.
func (o *Office) ReadCharter() (err error) {
	if o.Papers != nil {
		return nil
	}
	if o.Dir == "" && Exists(DemoDir) && Exists(filepath.Join(configDir(), "charter")) {
		return failure.Usagef("there is a demo in ./%s, and a network in %s", DemoDir, configDir()).Hinting("name one with --dir")
	}
	o.Papers, err = home.ReadPapers(o.Path("charter"))
	if errors.Is(err, fs.ErrNotExist) {
		return failure.Usagef("there is no charter at %s", o.Path("charter")).
			Hinting(`take your network's with "islandline charter --from FILE", name its directory with --dir, or try "islandline demo"`)
	} else if err != nil {
		return err
	}
	o.Charter = o.Papers.Current
	return o.pin(o.Charter)
}

// pin ties the directory to the first founding charter that is used or signed there.
func (o *Office) pin(c *charter.Charter) error {
	path := o.Path("fingerprint")
	err := home.Pin(path, c.Fingerprint())
	if errors.Is(err, home.ErrOtherCharter) {
		hint := "it may be a counterfeit. Put the true one back, and give any other network a --dir of its own"
		if c.Openings != nil {
			hint = "it may be a counterfeit. Only if the trustees say that they migrated the network to that fingerprint, delete " + path
		}
		return failure.Newf("%v", err).Hinting("%s", hint)
	}
	// A directory that cannot be written, and was never pinned, is as fixed as its pin would be.
	if _, absent := os.Stat(path); absent != nil && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)) {
		return nil
	}
	return err
}

// Patience returns the context for one request.
func (o *Office) Patience() context.Context {
	ctx, cancel := context.WithTimeout(o.Ctx, o.Timeout)
	o.AtClose(cancel)
	return ctx
}

// Connect returns a stranger's client, which is closed with the office.
func (o *Office) Connect(region charter.RegionID) (*client.Client, error) {
	connected, err := client.New(client.Config{Charter: o.Charter, Region: region})
	if err == nil {
		o.AtClose(connected.Close)
	}
	return connected, err
}

// DraftPatience is how long a draft waits for each answer from its region.
const DraftPatience = 2 * time.Second

// OnOwnDisk reports whether a path is on one of this computer's own file systems, as it is under an empty mount point.
// The system, the user's home and the office's papers may each have a different one, and /run/media is in memory.
func (o *Office) OnOwnDisk(path string) bool {
	home, err := os.UserHomeDir()
	return LostAtReboot(path) || device.Same(path, "/") || device.Same(path, o.Path("charter")) || err == nil && device.Same(path, home)
}

// LostAtReboot is a variable because the only second file system that tests have for a drive is in memory.
var LostAtReboot = func(path string) bool { return runtime.GOOS == "linux" && device.InMemory(path) }
