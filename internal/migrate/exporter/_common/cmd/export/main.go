// Export retires a stopped node of an earlier release, and writes out its ledger for "islandline migrate".
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/opening"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func main() {
	dir := flag.String("home", "", "the stopped node's home")
	out := flag.String("out", "", "the folder to write its books and its history to")
	if flag.Parse(); *dir == "" || *out == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := export(*dir, *out); err != nil {
		fmt.Fprintln(os.Stderr, "export:", err)
		os.Exit(1)
	}
}

func export(dir, out string) error {
	h, err := home.Open(dir)
	if err != nil {
		return err
	}
	papers, err := h.Papers()
	if err != nil {
		return fmt.Errorf("%w; is this the exporter of the node's release?", err)
	}
	config, err := h.Node(papers, nil)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(out, 0o700); err != nil {
		return err
	}
	name := filepath.Join(out, fmt.Sprintf("%s-%d", h.Config.Region, h.Config.Node))
	if _, err := os.Stat(name + ".books"); err == nil {
		return fmt.Errorf("%s.books exists, and the trustees may rely on it; name another folder to export again", name)
	}
	return node.Retire(config, func(view *store.View, term, index uint64) error {
		books := view.Books()
		books.Node, books.Term, books.Index = config.ID, term, index
		if books.Charter, err = json.Marshal(view.Charter()); err != nil {
			return err
		}
		if books.Findings, err = findings(papers.Founding, view); err != nil {
			return err
		}
		if err := writeFile(name+".history", func(w io.Writer) error { return writeHistory(w, view, books) }); err != nil {
			return err
		}
		if err := writeFile(name+".books", func(w io.Writer) error { _, err := w.Write(books.Bytes()); return err }); err != nil {
			return err
		}
		fmt.Printf("Node %d of %s is retired. It held %d accounts and %d lines and orders, and its deep audit has %d findings.\nSend %s.books to the trustees. Keep %[6]s.history on the island: it holds a secret.\n",
			config.ID, h.Config.Region, len(books.Accounts), books.History.Events, len(books.Findings), name)
		return nil
	})
}

func findings(founding *charter.Charter, view *store.View) (found []string, err error) {
	report, err := audit.Deep(context.Background(), founding, view)
	for _, finding := range report.Findings {
		found = append(found, finding.Text)
	}
	return found, err
}

// writeHistory fills in what only the history shows of the books.
func writeHistory(to io.Writer, view *store.View, books *opening.Books) error {
	var secret opening.Secret
	rand.Read(secret[:])
	file, events := sha256.New(), sha256.New()
	w := bufio.NewWriter(io.MultiWriter(to, file))
	w.Write(opening.BeginHistory(secret))

	enrolled := map[charter.Key]bool{}
	var record []byte
	for event := range view.History() {
		record = opening.Append(record[:0], event.Record())
		w.Write(record)
		events.Write(record)
		books.History.Events++
		books.Time = max(books.Time, event.Posting.Time, event.Receipt.Time)
		if signed := event.Order; signed != nil && signed.Body.Kind() == order.KindEnrol && event.Receipt.Refusal == ledger.Accepted {
			for _, key := range signed.Keys() {
				enrolled[key] = enrolled[key] || signed.ID == order.EnrolID(key)
			}
		}
	}
	for export := range view.AllExports() {
		w.Write(opening.Append(record[:0], &export))
	}
	err := w.Flush()

	file.Sum(books.History.File[:0])
	events.Sum(books.History.Hash[:0])
	for i := range books.Invitations {
		books.Invitations[i].Used = enrolled[books.Invitations[i].Key]
	}
	for i := range books.Accounts {
		books.Accounts[i].Balance = view.Balance(books.Accounts[i].ID)
	}
	return err
}

// writeFile leaves all of a file under its name, or nothing.
func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path+".partial", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(path+".partial", path); err != nil {
		return err
	}
	return node.SyncDir(filepath.Dir(path))
}
