package demo

import (
	"context"
	"crypto/rand"
	_ "embed"
	"fmt"
	"html/template"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/order"
)

// HandsetPath is where each desk serves a plain phone.
const HandsetPath = "/demo/handset"

const handsetNumber = "+9990100" // No country has this code.

//go:embed handset.html
var handsetHTML string

var handsetPage = template.Must(template.New("").Parse(handsetHTML))

// A handset is what that page shows. Its form carries the session, as a mobile operator would.
type handset struct {
	Screen, Session, Text string
	Asks                  bool
	Code                  string // a starting code that has just been given
	Members               []Member
}

func (d *Demo) gateway() (*ussd.Gateway, error) {
	gateway := &ussd.Gateway{
		Dir: filepath.Join(d.Network.Dir, "ussd"), Charter: d.Network.Charter, Log: slog.New(slog.DiscardHandler),
		Connect: func(_ charter.RegionID, secret *charter.Secret) ussd.Ledger {
			return d.Network.Regions[0].Client().As(secret)
		},
	}
	master, err := home.ReadOrCreateKeyFile(gateway.MasterFile(), func(fresh home.KeyFile) (home.KeyFile, error) { return fresh, gateway.CheckMasterFile() })
	if gateway.Master = master.Secret; err == nil && master.Secret == nil {
		err = fmt.Errorf("%s has a passphrase, which the demo's handset cannot ask for", gateway.MasterFile())
	}
	return gateway, err
}

func (d *Demo) serveHandset(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	gateway, err := d.gateway()
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	shown := handset{Code: r.PostFormValue("code"), Members: d.Members[:min(len(d.Members), 4)]}
	switch r.PostFormValue("key") {
	case "register":
		if shown.Code, err = d.registerHandset(ctx, gateway); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
	case "dial":
		shown.Session = rand.Text()
	case "send":
		shown.Session = r.PostFormValue("session")
		shown.Text = strings.TrimPrefix(r.PostFormValue("text")+"*"+r.PostFormValue("input"), "*")
	}
	if shown.Session != "" {
		screen := gateway.Answer(ctx, ussd.Callback{Session: shown.Session, Phone: handsetNumber, Text: shown.Text})
		verb, words, _ := strings.Cut(string(screen), " ")
		shown.Screen, shown.Asks = words, verb == "CON"
	}
	if strings.Contains(shown.Screen, "PIN is set") {
		shown.Code = ""
	}
	handsetPage.Execute(w, shown)
}

// registerHandset does the office's part. As in settle, the ids are fixed, so a second time only gives a new starting code.
func (d *Demo) registerHandset(ctx context.Context, gateway *ussd.Gateway) (code string, err error) {
	region := d.Network.Regions[0]
	key, err := gateway.Key(ctx, handsetNumber)
	if err != nil {
		return "", err
	}
	registrar := region.Client().As(region.Registrars[0])
	receipt, err := registrar.Send(ctx, charter.Treasury, order.ID{4}, order.Open{Members: []order.Member{{Key: key, Name: "The netmender"}}})
	if err != nil {
		return "", err
	}
	address, err := d.Network.Charter.ParseAddress(receipt.Opened)
	if err != nil {
		return "", err
	}
	if _, err := registrar.Send(ctx, charter.Treasury, order.ID{5}, order.GrantLimit{Account: address.Account, Daily: balanceEach / 10}); err != nil {
		return "", err
	}
	if _, err := region.Client().As(region.Treasurer).Send(ctx, charter.Treasury, order.ID{6}, order.Pay{To: address, Amount: balanceEach, Memo: "welcome"}); err != nil {
		return "", err
	}
	_, code, err = gateway.Link(ctx, handsetNumber, address)
	return code, err
}
