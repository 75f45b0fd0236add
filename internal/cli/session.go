package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
)

const demoDir = "islandline-demo"

// A session is what every command works with: the options, and a directory
// that holds "charter", its "fingerprint", "keys/", the unanswered "orders/",
// the amendments that were "signed/", the "uncopied/" orders, and "backup.pub".
type session struct {
	options
	// ctx ends on Ctrl-C. Each request to a region takes patience from it.
	ctx            context.Context
	stdout, stderr io.Writer

	// papers and charter are set by readCharter, and so by member and officer.
	papers  *home.Papers
	charter *charter.Charter
	cleanUp []func()
	// unlocked has the secrets whose passphrases have been given.
	unlocked map[charter.Key]*charter.Secret
	// draftedAt is set by draftingTime.
	draftedAt client.Readiness
	// unreported are the orders that were applied, and that report has yet to tell of.
	unreported []savedOrder
	// refused are the orders whose refusal is printed only as the command ends, and untold is set if that failed.
	refused []savedOrder
	untold  bool
	// toldOfSiblings is set by mentionSiblings.
	toldOfSiblings bool
}

func (s *session) close() {
	for _, saved := range slices.Concat(s.unreported, s.refused) {
		saved.Close()
	}
	for _, clean := range s.cleanUp {
		clean()
	}
	s.unreported, s.refused, s.cleanUp = nil, nil, nil
}

func (s *session) path(names ...string) string {
	dir := s.Dir
	if dir == "" && exists(demoDir) {
		dir = demoDir
	} else if dir == "" {
		dir = configDir()
	}
	return filepath.Join(dir, filepath.Join(names...))
}

func configDir() string {
	config, _ := os.UserConfigDir()
	return filepath.Join(config, "islandline")
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (s *session) readCharter() (err error) {
	if s.papers != nil {
		return nil
	}
	if s.Dir == "" && exists(demoDir) && exists(filepath.Join(configDir(), "charter")) {
		return usagef("there is a demo in ./%s, and a network in %s", demoDir, configDir()).hinting("name one with --dir")
	}
	s.papers, err = home.ReadPapers(s.path("charter"))
	if errors.Is(err, fs.ErrNotExist) {
		return usagef("there is no charter at %s", s.path("charter")).
			hinting(`take your network's with "islandline charter --from FILE", name its directory with --dir, or try "islandline demo"`)
	} else if err != nil {
		return err
	}
	s.charter = s.papers.Current
	return s.pin(s.charter)
}

// pin ties the directory to the first founding charter that is used or signed there.
func (s *session) pin(c *charter.Charter) error {
	path := s.path("fingerprint")
	err := home.Pin(path, c.Fingerprint())
	if errors.Is(err, home.ErrOtherCharter) {
		hint := "it may be a counterfeit. Put the true one back, and give any other network a --dir of its own"
		if c.Openings != nil {
			hint = "it may be a counterfeit. Only if the trustees say that they migrated the network to that fingerprint, delete " + path
		}
		return failf("%v", err).hinting("%s", hint)
	}
	// A directory that cannot be written, and was never pinned, is as fixed as its pin would be.
	if _, absent := os.Stat(path); absent != nil && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)) {
		return nil
	}
	return err
}

// patience returns the context for one request.
func (s *session) patience() context.Context {
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	s.cleanUp = append(s.cleanUp, cancel)
	return ctx
}

func (s *session) connect(region charter.RegionID) (*client.Client, error) {
	connected, err := client.New(client.Config{Charter: s.charter, Region: region})
	if err == nil {
		s.cleanUp = append(s.cleanUp, connected.Close)
	}
	return connected, err
}

// fields is a result that has no type of its own.
type fields map[string]any

// A page is text in which runs of lines with tabs are set as tables.
type page struct{ text strings.Builder }

func (p *page) line(format string, args ...any) { fmt.Fprintf(&p.text, format+"\n", args...) }

func (p *page) String() string {
	var set, trimmed strings.Builder
	table := tabwriter.NewWriter(&set, 0, 0, 2, ' ', 0)
	io.WriteString(table, p.text.String())
	table.Flush()
	for line := range strings.Lines(set.String()) {
		trimmed.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	return trimmed.String()
}
