package check

import (
	"fmt"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// checkPages demands that each page is the run of lines that was asked for, and
// returns what it showed of the history's length.
func (m *model) checkPages(a *account) (sights []sight) {
	m.count(History, len(a.pages))
	for _, page := range a.pages {
		if !wellCut(page) {
			m.fail(History, "%v is not the run that was asked for", pageText{page})
			continue
		}
		s := sight{Call: page.Call, what: pageText{page}}
		switch n := uint64(len(page.Lines)); {
		case n == 0:
			s.most = page.After
		case page.Before > 0:
			s.least = page.Lines[0].Seq
			s.most = unbounded
		case page.NewestFirst:
			s.least, s.most = page.Lines[0].Seq, page.Lines[0].Seq
		case page.More:
			s.least, s.most = page.After+n+1, unbounded
		default:
			s.least, s.most = page.After+n, page.After+n
		}
		sights = append(sights, s)
	}
	return sights
}

func wellCut(page *record.Page) bool {
	n := len(page.Lines)
	if n > page.Limit || page.More && n < page.Limit {
		return false
	}
	if page.Before > 0 && (n == 0 || page.Lines[0].Seq != page.Before-1) {
		return false
	}
	for i, line := range page.Lines {
		want := page.After + 1 + uint64(i)
		if page.NewestFirst {
			want = page.Lines[0].Seq - uint64(i)
		}
		if line.Seq != want {
			return false
		}
	}
	return !page.NewestFirst || n == 0 || page.More == (page.Lines[n-1].Seq > 1)
}

type pageText struct{ *record.Page }

func (p pageText) String() string {
	lines := "no lines"
	if n := len(p.Lines); n > 0 {
		lines = fmt.Sprintf("%d lines, %d to %d", n, p.Lines[0].Seq, p.Lines[n-1].Seq)
	}
	return fmt.Sprintf("page of %v (after %d, newest first %t, limit %d) %v: %s, more %t",
		p.Account, p.After, p.NewestFirst, p.Limit, p.Call, lines, p.More)
}

// checkFeeds demands every line once and in order, up to the very last, and
// returns what each arrival showed. The lines themselves are judged with all
// the others, in assembleHistory and checkLines.
func (m *model) checkFeeds(a *account) (sights []sight) {
	for _, feed := range a.feeds {
		m.count(Feed, len(feed.Lines))
		last := feed.After
		for i := range feed.Lines {
			line := &feed.Lines[i]
			if line.Seq != last+1 {
				m.fail(Feed, "the feed of %v went from line %d to %v at %v", a.address, last, line, feed.Arrived[i])
			}
			last = line.Seq
			sights = append(sights, sight{Call: record.Call{Done: feed.Arrived[i]}, least: last, most: unbounded, what: line})
		}
		owed := feed.Owed
		if a.final != nil && !feed.Left {
			owed = a.final.Seq
		}
		if last < owed {
			m.fail(Feed, "the feed of %v stopped at line %d of %d", a.address, last, owed)
		}
	}
	return sights
}
