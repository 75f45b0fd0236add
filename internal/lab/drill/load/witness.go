package load

import (
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/lab/drill/phone"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// A witness records what one device is told.
type witness struct {
	*shift
	account, payee record.Account
	// timed means that its reads count in the latency figures.
	timed atomic.Bool

	mu sync.Mutex // guards the rest
	// lines and arrived are what the feed has brought since the line after.
	after   uint64
	lines   []record.Line
	arrived []record.Time
}

func (w *witness) Read(r phone.Reading) {
	call := record.Call{Due: record.TimeOf(r.Sent), Sent: record.TimeOf(r.Sent), Done: record.Now()}
	if r.Manner != phone.Stream {
		w.recorder.AddRead(record.Read{
			Call: call, Account: w.account, Answered: r.Err == nil, Timed: w.timed.Load(), Sheddable: w.Phones.Overwhelming,
		})
	}
	if r.Err != nil {
		_ = w.unread(w.account, call, r.Err) // The device has the error too.
		return
	}
	if r.Request == phone.Charter {
		w.recorder.AddCharterRead(record.CharterRead{Account: w.account, Here: w.regionOf(r.Body)})
	}
	switch got := r.Decoded.(type) {
	case *client.Payee:
		w.recorder.AddPayeeRead(record.PayeeRead{
			Call: call, Account: w.account, Payee: w.payee, Shown: w.accountOf(got.Address),
			Name: record.SumOf(got.Name), Open: got.State == "open", Elsewhere: got.State == "elsewhere",
		})
	case *client.Account:
		w.recorder.AddAccountRead(record.AccountRead{
			Call: call, Account: w.account, Balance: got.Balance, Seq: got.Seq, PendingAmount: got.PendingAmount, PendingCount: got.PendingCount,
		})
	case *client.HistoryPage:
		w.recordPage(record.Page{Call: call, Account: w.account, NewestFirst: true, Before: r.Seq, Limit: r.Limit}, got)
	}
}

func (w *witness) recordPage(page record.Page, got *client.HistoryPage) {
	page.More = got.More
	page.Lines = make([]record.Line, len(got.Lines))
	for i, line := range got.Lines {
		page.Lines[i] = w.lineOf(line)
	}
	w.recorder.AddPage(page)
	if page.Before == 0 && len(page.Lines) > 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.after = page.Lines[0].Seq
	}
}

// regionOf reads each different charter once, since every phone is sent one.
func (s *shift) regionOf(body []byte) charter.RegionID {
	hash := xxhash.Sum64(body)
	if here, known := s.charters.Load(hash); known {
		return here.(charter.RegionID)
	}
	var view client.CharterView
	err := json.Unmarshal(body, &view)
	if again, _ := json.Marshal(&view.Charter); err != nil || string(again) != string(s.Charter) {
		view.Here = 0
	}
	s.charters.Store(hash, view.Here)
	return view.Here
}

func (w *witness) Line(line client.Line, arrived time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lines = append(w.lines, w.lineOf(line))
	w.arrived = append(w.arrived, record.TimeOf(arrived))
}

func (w *witness) Dropped(node int, lastHeard time.Time, why error) {
	drop := record.Drop{Region: w.Region, Node: record.Node(1 + node), From: record.TimeOf(lastHeard), Until: record.Now()}
	w.recorder.AddDrop(drop)
	_ = w.unread(w.account, record.Call{Sent: drop.From}, why) // The device tries again.
}

// last returns the line that the device was sent last.
func (w *witness) last() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.lines) == 0 {
		return w.after
	}
	return w.lines[len(w.lines)-1].Seq
}

// recordFeed records the lines that have come since it was last called.
func (w *witness) recordFeed(feed record.Feed) {
	w.mu.Lock()
	defer w.mu.Unlock()
	feed.Account = w.account
	feed.After = w.after
	feed.Lines = w.lines
	feed.Arrived = w.arrived
	if len(w.lines) > 0 {
		w.after = w.lines[len(w.lines)-1].Seq
	}
	w.lines = nil
	w.arrived = nil
	if len(feed.Lines) > 0 || !feed.Left || feed.Owed > 0 {
		w.recorder.AddFeed(feed)
	}
}
