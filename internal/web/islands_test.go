package web_test

import (
	"context"
	"errors"
	"flag"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/lab/releasetest"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/order"
)

// patience bounds each wait. It only turns a hang into a failure.
var patience = 90 * time.Second

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[Value any](value Value, err error) func(testing.TB) Value {
	return func(t testing.TB) Value { t.Helper(); check(t, err); return value }
}

// A world is a charter of 40 regions, of which two run, and a browser. The
// tests share one.
type world struct {
	*localnet.Network
	skerry, holm *localnet.Region
	browser      context.Context
	users        sync.Map // the tests that have a device in it
}

var teardown []func()

func TestMain(m *testing.M) {
	defer func() {
		for i := range teardown {
			teardown[len(teardown)-1-i]()
		}
	}()
	flag.Parse()
	patience *= time.Duration(1 + *rollSize/100_000) // One wait may be for a whole roll.
	m.Run()
}

var startWorld = sync.OnceValues(newWorld)

func newWorld() (*world, error) { return newWorldOf("") }

// newWorldOf founds a network of level 1 for a program, if one is named. This release's hands it over to 0.3.
func newWorldOf(program string) (*world, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "islandline-web-")
	if err != nil {
		return nil, err
	}
	teardown = append(teardown, func() { os.RemoveAll(dir) })
	regions := localnet.Regions(40)
	level := charter.NewestLevel
	if program != "" {
		regions = regions[:2] // Its charter may be recorded.
		level = charter.Level1
		if err := releasetest.PutBundledOnPath(); err != nil {
			return nil, err
		}
	}
	for i := range regions {
		regions[i].Absent = i >= 2
	}
	network, err := localnet.Create(localnet.Plan{
		Dir: filepath.Join(dir, "network"), Regions: regions, Proxied: true, Level: level, TreasuryLimit: treasuryLimit,
		Tune: func(region string, _ int, config *home.Config) {
			config.Small, config.OwnHandshake = true, program == "" && region == "holm"
		},
	})
	if err != nil {
		return nil, err
	}
	teardown = append(teardown, func() { network.Close() })
	if network.Binary = program; program == "" {
		if network.Binary, err = localnet.Build(ctx, dir); err != nil {
			return nil, err
		}
	}
	if err := network.Start(ctx); err != nil {
		return nil, err
	}
	w := &world{Network: network, skerry: network.Regions[0], holm: network.Regions[1]}
	browser, stop, err := startChromium(dir, network.AuthorityFile())
	if err != nil {
		return nil, err
	}
	w.browser, teardown = browser, append(teardown, stop)
	return w, errors.Join(w.skerry.Issue(ctx, 1_000_000_00), w.holm.Issue(ctx, 1_000_000_00))
}

func islands(t *testing.T) *world { return must(startWorld())(t) }

// seats bounds the tests that use the browser at once. One thread of Chromium's serves every
// device, however many cores there are, and a page that waits for it blames its region.
var seats = make(chan struct{}, 6)

// calm returns the world to a test that breaks nothing. Those run together, last.
func calm(t *testing.T) *world {
	t.Parallel()
	seats <- struct{}{}
	t.Cleanup(func() { <-seats })
	return islands(t)
}

// rough returns the world to a test that will break it, and mends it afterwards.
func rough(t *testing.T) *world {
	w := islands(t)
	t.Cleanup(func() {
		w.HealLinks()
		for _, node := range w.Nodes() {
			node.Resume() // Most are not paused.
		}
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		check(t, w.Start(ctx))
	})
	return w
}

func (w *world) cutOff(region *localnet.Region) {
	w.CutRegion(region)
	w.HangUp(region)
}

// origin is the region's hostname, at the port of one of its nodes.
func (w *world) origin(region *localnet.Region, node *localnet.Node) string {
	_, port, _ := net.SplitHostPort(node.URL()[len("https://"):])
	return "https://" + w.Charter.Region(region.ID).Hostname + ":" + port
}

func (w *world) front(region *localnet.Region) string { return w.origin(region, region.Nodes[0]) }

// A member is a device with a wallet, and a second key by which the test reads
// the ledger for itself.
type member struct {
	tab
	world           *world
	origin, address string
	account         charter.AccountID
	secret          *charter.Secret
	ledger          *client.Client
}

func (w *world) invite(t *testing.T, region *localnet.Region, name string) (fragment string) {
	secret := charter.NewSecret()
	must(region.Client().As(region.Registrars[0]).Send(t.Context(), charter.Treasury, order.NewID(), order.Invite{Invitation: secret.Key(), Name: name}))(t)
	return "/wallet#enrol?invitation=" + region.Name + "." + string(must(secret.MarshalText())(t))
}

func (w *world) enrol(t *testing.T, region *localnet.Region, name string) member {
	return w.enrolAt(t, region, w.front(region), name)
}

func (w *world) enrolAt(t *testing.T, region *localnet.Region, origin, name string) member {
	t.Helper()
	return w.enrolOn(w.newDevice(t), region, origin, name)
}

// enrolOn leaves a new member looking at a balance of 100.00.
func (w *world) enrolOn(device tab, region *localnet.Region, origin, name string) member {
	t := device.T
	t.Helper()
	second := charter.NewSecret()
	m := member{tab: device, world: w, origin: origin, secret: second, ledger: region.Client().As(second)}
	m.open(origin + w.invite(t, region, name))
	m.await(findControl+pressAtOnce, "Open my account")
	m.see(name, "0.00 KSD")
	m.address = m.await(`return document.querySelector(".sea .code").innerText`)
	address := must(w.Charter.ParseAddress(m.address))(t)
	m.account = address.Account
	if m.driver == (chromium{}) {
		m.await(addKeyAtOnce, second.Key())
	} else { // Firefox lets a test's script import nothing.
		m.addDevice(origin+"/wallet#add-device?key="+second.Key().String(), "pay")
	}
	must(region.Client().As(region.Treasurer).Send(t.Context(), charter.Treasury, order.NewID(), order.Pay{To: address, Amount: 100_00}))(t)
	m.see("100.00 KSD")
	m.await(`return (await navigator.serviceWorker.getRegistration()).active.state === "activated"`)
	return m
}

// pressAtOnce ticks a control's box without waiting for it to wake.
const pressAtOnce = typePIN + `control.form.elements.consent.checked = true; control.click(); return true`

// addKeyAtOnce skips the form, whose quiet second every test would otherwise wait for.
const addKeyAtOnce = `const orders = await import("/lib/orders.js");
	const network = await (await import("/lib/network.js")).Network.load();
	const { key, address } = await network.shelf.get("holder/wallet");
	const body = await orders.signOrder({ ...network.locate(address), key }, "1".repeat(32), orders.addKey(%s, false));
	return network.here.ask("/v1/orders", { body })`

func (m member) addDevice(link, rights string) {
	m.Helper()
	m.open(link)
	m.fill("It may", rights)
	m.press("Add this device")
	m.see("Device added")
	m.press("Close")
}

// anotherDevice returns the member on a second device, with a key of its own.
func (m member) anotherDevice() member {
	m.Helper()
	other := m
	other.tab = m.world.newDevice(m.T)
	other.open(m.origin + "/wallet#join")
	other.fill("Your account's address", m.address)
	m.addDevice(other.scan(), "pay")
	other.press("Yes")
	other.see("History")
	return other
}

func (m member) loadPurse(region *localnet.Region, amount string) {
	m.Helper()
	m.open(m.origin + "/wallet#load-purse?region=" + region.Name)
	m.fill("Amount", amount)
	m.press("Load the purse")
	m.see("Arrived")
	m.press("Close")
}

// pays has the ledger pay another member, without the wallet.
func (w *world) pays(from, to member, amount charter.Amount, memo string) {
	from.Helper()
	pay := order.Pay{To: must(w.Charter.ParseAddress(to.address))(from.T), Amount: amount, Memo: memo}
	must(from.ledger.Send(from.Context(), from.account, order.NewID(), pay))(from.T)
}

// review fills in a payment, and stops at the screen that confirms it.
func (m member) review(to, amount, memo string) {
	m.Helper()
	m.open(m.origin + "/wallet#new-payment")
	m.fill("To", to)
	m.fill("Amount", amount)
	m.fill("Memo", memo)
	m.press("Review")
}

func (m member) has(want charter.Amount) {
	m.Helper()
	if got := must(m.ledger.Account(m.Context(), m.account))(m.T).Balance; got != want {
		m.Fatalf("the ledger gives %s a balance of %d, want %d", m.address, got, want)
	}
}

// till opens the member's till on a wider screen of the same device.
func (m member) till() tab {
	till := m.anotherTab()
	till.do(chromedp.EmulateViewport(1000, 740))
	till.open(m.origin + "/till")
	till.press("Take payments into")
	till.see("Live", "Takings")
	return till
}

func (b tab) charge(amount, item string) (link string) {
	b.Helper()
	b.fill("Amount", amount)
	b.fill("For", item)
	b.press("Show the code")
	b.see("Waiting for payment")
	return b.scan()
}
