package released

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// describe names each field that the release had, so that a new one changes no description.
func describe(result any) string {
	var parts []string
	switch result := result.(type) {
	case []replica.Answer:
		for _, answer := range result {
			parts = append(parts, describeAnswer(answer))
		}
	case []replica.Imported:
		for _, imported := range result {
			c := imported.Counts
			parts = append(parts, fmt.Sprintf("credited %d, refused %d, duplicates %d, waiting %d, control %d: %v",
				c.Credited, c.Refused, c.Duplicates, c.Waiting, c.Control, imported.Err))
		}
	case replica.Noticed:
		return fmt.Sprint("noticed: ", result.Err)
	case replica.Meaningless:
		return "meaningless"
	default:
		return fmt.Sprint(result)
	}
	return strings.Join(parts, "; ")
}

func describeAnswer(answer replica.Answer) string {
	if answer.Err != nil {
		return "rejected: " + answer.Err.Error()
	}
	r := answer.Receipt
	return fmt.Sprintf("(%s) time %d, balance %d, number %d, replayed %t", r.Refusal.Code(), r.Time, r.Balance, r.Number, answer.Replayed)
}

// chores says what a leader would propose next of its own accord.
func chores(books *store.Store) (due string) {
	books.Read(func(l *ledger.Ledger) {
		if l.Releasable() {
			due += " [release due]"
		}
		if l.StatementDue() {
			due += " [statement due]"
		}
	})
	return due
}

// outgoing describes what a region would send, unsigned.
func outgoing(view ledger.View, held *charter.Charter) (lines []string) {
	for _, peer := range view.Peers() {
		for _, kind := range []certificate.Kind{certificate.Controls, certificate.Exports} {
			stream := certificate.Stream{Source: view.Region(), Destination: peer.Region, Kind: kind}
			lines = append(lines, unsettled(view, held, stream)...)
		}
		for _, outward := range []bool{true, false} {
			lines = append(lines, confirmation(view, held, ledger.Page{Peer: peer.Region, Outward: outward})...)
		}
	}
	return lines
}

func unsettled(view ledger.View, held *charter.Charter, stream certificate.Stream) (lines []string) {
	size := view.Size(stream)
	root, _ := view.Root(stream, size)
	checkpoint := certificate.Checkpoint{
		Network: held.Network, Stream: stream, Epoch: held.Region(stream.Source).Epoch,
		Head: certificate.Head{Size: size, Root: root}, Outages: view.Outages(stream, size),
	}
	for _, run := range view.Unsettled(stream) {
		raw, end, err := view.Slice(certificate.SignedCheckpoint{Checkpoint: checkpoint}, run)
		lines = append(lines, fmt.Sprintf("records %d to %d of kind %d for region %d: %.8x, %v", run.First, end, stream.Kind, stream.Destination, sha256.Sum256(raw), err))
	}
	return lines
}

func confirmation(view ledger.View, held *charter.Charter, page ledger.Page) (lines []string) {
	for {
		c, proofs, err := view.Confirm(held, page)
		if err != nil {
			return lines
		}
		sealed := c.Seal(certificate.Quorum{}, proofs)
		lines = append(lines, fmt.Sprintf("confirmation to region %d from %d, outward %t: %.8x", page.Peer, page.First, page.Outward, sha256.Sum256(sealed)))
		page.First = c.Covers.End
	}
}

func findings(report audit.DeepReport) (lines []string) {
	for _, finding := range report.Findings {
		lines = append(lines, fmt.Sprint(finding))
	}
	return lines
}
