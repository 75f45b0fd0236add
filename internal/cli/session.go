package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"text/tabwriter"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
)

const demoDir = "islandline-demo"

// A session is what every command works with: the options, and a directory
// that holds "charter", its "fingerprint", "keys/", the unanswered "orders/" and
// the amendments that were "signed/".
type session struct {
	options
	// ctx ends on Ctrl-C. Each request to a region takes patience from it.
	ctx            context.Context
	stdout, stderr io.Writer

	// papers and charter are set by readCharter, and so by member and officer.
	papers  *home.Papers
	charter *charter.Charter
	cleanUp []func()
}

func (s *session) close() {
	for _, clean := range s.cleanUp {
		clean()
	}
}

func (s *session) path(names ...string) string {
	dir := s.Dir
	if _, err := os.Stat(demoDir); dir == "" && err == nil {
		dir = demoDir
	} else if dir == "" {
		config, _ := os.UserConfigDir()
		dir = filepath.Join(config, "islandline")
	}
	return filepath.Join(dir, filepath.Join(names...))
}

func (s *session) readCharter() (err error) {
	if s.papers != nil {
		return nil
	}
	s.papers, err = home.ReadPapers(s.path("charter"))
	if errors.Is(err, fs.ErrNotExist) {
		return usagef("there is no charter at %s", s.path("charter")).
			hinting(`copy your network's charter there, name its directory with --dir, or try "islandline demo"`)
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
		return failf("%v", err).hinting("it may be a counterfeit. Put the true one back, and give any other network a --dir of its own")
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

// report prints a result: the value with --json, and otherwise the words.
func (s *session) report(value any, format string, args ...any) error {
	if s.JSON {
		return json.NewEncoder(s.stdout).Encode(value)
	}
	_, err := fmt.Fprintln(s.stdout, strings.TrimSuffix(fmt.Sprintf(format, args...), "\n"))
	return err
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
