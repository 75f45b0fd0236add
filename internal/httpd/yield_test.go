package httpd

import (
	"net/http"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

func (p pair) yields() uint64 { return p.config.Cores.Totals(schedule.Read).Done }

func TestAConnectionThatKeepsSendingWaitsForTurns(t *testing.T) {
	for name, chatter := range map[string]func(pair){
		"requests": func(p pair) {
			c := p.dial(p.ours)
			c.send(strings.Repeat(get("/"), 100))
			for range 100 {
				c.hear()
			}
		},
		"a head, byte by byte": func(p pair) {
			c := p.dial(p.ours)
			c.send(strings.Split(post("", "Trace: "+strings.Repeat("x", 8000)), "")...)
			c.hear()
		},
		"streams": func(p pair) {
			c := p.dialHTTP2()
			for n := range 100 {
				c.send(opening(n, "GET", "/"))
			}
			c.ping()
		},
		"frames that mean nothing": func(p pair) {
			c := p.dialHTTP2()
			c.send(strings.Repeat(frame(99, 0, 0, ""), 1500))
			c.ping()
		},
	} {
		p := serve(t, 0, echo)
		chatter(p)
		if p.yields() < 8 {
			t.Errorf("%s: %d turns", name, p.yields())
		}
	}
}

func TestPhonesAndThoseWhoPayOtherwisePayNoToll(t *testing.T) {
	p := serve(t, 0, func(_ http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/program":
			Refund(r.Context())
		case "/operator":
			Exempt(r.Context())
		}
	})
	for path, requests := range map[string]int{"/phone?" + strings.Repeat("x", 1000): 4, "/program": 100, "/operator": 100} {
		c := p.dial(p.ours)
		for range requests {
			c.ask(path)
		}
		if p.yields() > 0 {
			t.Fatalf("%.10s paid %d", path, p.yields())
		}
	}
}

func TestAFullServerKeepsAnOfficersConnectionsThoughHerHostHasMost(t *testing.T) {
	t.Parallel()
	const room = 2 * exemptShare
	p := serve(t, room, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/status" {
			Exempt(r.Context())
		}
	})
	officers := []phone{p.dial(p.ours), p.dial(p.ours)}
	for _, c := range officers {
		c.ask("/status")
	}
	for range 2 * room {
		p.dial(p.ours).ask("/scan")
	}
	for _, c := range officers {
		if answer := c.ask("/status"); !strings.HasPrefix(answer, "200") {
			t.Errorf("she heard %q", answer)
		}
	}
}
