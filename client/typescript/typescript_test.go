// Package typescript_test runs the TypeScript client's own tests, and its example shop, against real nodes.
package typescript_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"html"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/webhook"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[Value any](value Value, err error) func(testing.TB) Value {
	return func(t testing.TB) Value { t.Helper(); check(t, err); return value }
}

func run(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return string(output)
}

// A world is a region whose first node is dead, two accounts, and the compiled client.
type world struct {
	Nodes       []string        `json:"nodes"`
	Authority   string          `json:"authority"`
	Charter     string          `json:"charter"`
	Certificate string          `json:"certificate"` // with its key, for a proxy
	Restart     []byte          `json:"restart"`     // an amendment that no node has
	Ada         string          `json:"ada"`
	Bram        string          `json:"bram"`
	Secret      *charter.Secret `json:"secret"` // spends from both
	Looker      *charter.Secret `json:"looker"` // reads both

	network *localnet.Network
	dist    string
}

func compile(t *testing.T) (dist string) {
	dist = t.TempDir()
	const compiler = "../../.ci/js/node_modules/.bin/tsc"
	if _, err := os.Stat(compiler); err != nil {
		t.Fatalf("run `make tools` first: %v", err)
	}
	run(t, exec.Command(compiler, "--outDir", dist, "--noCheck")) // make lint-js checks it.
	check(t, os.WriteFile(filepath.Join(dist, "package.json"), must(os.ReadFile("package.json"))(t), 0o600))
	return dist
}

func newWorld(t *testing.T) *world {
	dir, ctx := t.TempDir(), t.Context()
	w := &world{Secret: charter.NewSecret(), Looker: charter.NewSecret(), dist: compile(t), Certificate: filepath.Join(dir, "proxy.pem")}

	w.network = must(localnet.Create(localnet.Plan{
		Dir: filepath.Join(dir, "network"), Regions: localnet.Regions(1),
		Tune: func(_ string, _ int, config *home.Config) { config.Small = true },
	}))(t)
	localnettest.CloseAtEnd(t, w.network)
	w.network.Binary = must(localnet.Build(ctx, dir))(t)
	check(t, w.network.Start(ctx))
	region := w.network.Regions[0]
	check(t, region.Issue(ctx, 1000_00))
	first := must(region.Populate(ctx, []charter.Key{w.Secret.Key(), w.Secret.Key()}, 100_00))(t)
	for i, address := range []*string{&w.Ada, &w.Bram} {
		account := first + charter.AccountID(i)
		*address = w.network.Charter.FormatAddress(charter.Address{Region: region.ID, Account: account})
		must(region.Client().As(w.Secret).Send(ctx, account, order.NewID(), order.AddKey{Key: w.Looker.Key(), ReadOnly: true}))(t)
	}
	w.Authority, w.Charter = w.network.AuthorityFile(), w.network.CharterFile()
	restarted := *w.network.Charter.Region(region.ID)
	restarted.Generation++
	w.Restart = must(charter.Sign(w.network.Charter.Next(charter.Amendment{Region: &restarted}).Draft(), w.network.Trustees...))(t)
	for _, node := range region.Nodes {
		w.Nodes = append(w.Nodes, node.URL())
	}
	check(t, region.Nodes[0].Kill())

	lender := httptest.NewTLSServer(nil)
	lender.Close()
	key := must(x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey))(t)
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	check(t, os.WriteFile(w.Certificate, both, 0o600))
	return w
}

func TestTypeScript(t *testing.T) {
	w := newWorld(t)
	t.Run("the client", func(t *testing.T) {
		tests := exec.Command("node", append([]string{"--test", "--test-reporter=tap"}, must(filepath.Glob(w.dist+"/test/*.test.js"))(t)...)...)
		tests.Env = append(os.Environ(), "WORLD="+string(must(json.Marshal(w))(t)))
		if output := run(t, tests); !regexp.MustCompile(`# pass \d\d`).MatchString(output) {
			t.Errorf("too few tests ran:\n%s", output)
		}
	})
	t.Run("the example shop hears of a payment made while it and its forwarder were dead", w.shopThroughCrashes)
}

// start runs a program until it has printed a line with some words, and returns the rest of that line.
func start(t *testing.T, command *exec.Cmd, words string) (rest string, kill func()) {
	t.Helper()
	output := must(command.StdoutPipe())(t)
	command.Stderr = command.Stdout
	check(t, command.Start())
	kill = func() { command.Process.Kill(); command.Wait() }
	t.Cleanup(kill)
	var said strings.Builder
	for lines := bufio.NewScanner(output); lines.Scan(); said.WriteString(lines.Text() + "\n") {
		if _, rest, found := strings.Cut(lines.Text(), words); found {
			go io.Copy(io.Discard, output)
			return rest, kill
		}
	}
	t.Fatalf("%v never said %q:\n%s", command, words, &said)
	return "", nil
}

func (w *world) shopThroughCrashes(t *testing.T) {
	dir, ctx := t.TempDir(), nodetest.Patience(t)
	keyFile, origin := filepath.Join(dir, "shop.key"), "http://127.0.0.1:"+w.port()
	check(t, home.KeyFile{Secret: w.Looker, Account: w.Bram}.Create(keyFile))
	forwarder := func(words string) func() {
		_, kill := start(t, exec.CommandContext(ctx, w.network.Binary, "webhooks", origin+"/webhook", "--dir", w.network.Dir, "--as", keyFile, "--state", dir), words)
		return kill
	}
	shop := func() func() {
		command := exec.CommandContext(ctx, "node", "--import", w.dist+"/test/power-cut.js", w.dist+"/example/shop.js")
		command.Env = append(os.Environ(), "NODES="+strings.Join(w.Nodes, ","), "AUTHORITY="+w.Authority, "CHARTER="+w.Charter, "ADDRESS="+w.Bram,
			"KEY="+keyFile, "SECRET="+dir+"/secret", "ORDERS="+dir+"/orders.json", "PORT="+w.port())
		_, kill := start(t, command, "ready")
		return kill
	}
	killForwarder, killShop := forwarder("forwarding"), shop()
	underpaid, paid := w.buy(t, origin), w.buy(t, origin)
	killShop()
	killForwarder()
	w.pay(t, underpaid, 12_39)
	w.pay(t, paid, 12_40)
	forwarder("will be sent again")()
	killShop = shop()
	killForwarder = forwarder("forwarding")
	nodetest.Eventually(t, "the shop says Paid", func(context.Context) bool { return strings.Contains(paid.page(t), "<h2>Paid") })
	killForwarder()
	killShop()
	shop()
	http.DefaultClient.CloseIdleConnections()
	if page := paid.page(t); !strings.Contains(page, "<h2>Paid") {
		t.Errorf("after a power cut, an order that was paid says %s", page)
	}
	if page := underpaid.page(t); !strings.Contains(page, "Waiting for payment") {
		t.Errorf("an order that was paid too little says %s", page)
	}
	if forged := must(http.Post(origin+"/webhook", "application/json", strings.NewReader("{}")))(t); forged.StatusCode != http.StatusBadRequest {
		t.Errorf("a webhook with no signature got %s", forged.Status)
	}
	w.shopThroughARestore(t, origin, dir+"/secret")
}

// shopThroughARestore gives the shop the events that a forwarder would.
func (w *world) shopThroughARestore(t *testing.T, origin, secretFile string) {
	signer := must(standard.NewWebhook(strings.TrimSpace(string(must(os.ReadFile(secretFile))(t)))))(t)
	tell := func(kind string, data webhook.Data) {
		body, now := must(json.Marshal(webhook.Event{Type: kind, Data: data}))(t), time.Now()
		request := must(http.NewRequest(http.MethodPost, origin+"/webhook", bytes.NewReader(body)))(t)
		request.Header.Set(standard.HeaderWebhookID, data.ID)
		request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
		request.Header.Set(standard.HeaderWebhookSignature, must(signer.Sign(data.ID, now, body))(t))
		check(t, must(http.DefaultClient.Do(request))(t).Body.Close())
	}
	says := func(p purchase, words string) {
		t.Helper()
		if page := p.page(t); !strings.Contains(page, words) {
			t.Errorf("the page lacks %q: %s", words, page)
		}
	}
	paid, other := w.buy(t, origin), w.buy(t, origin)
	export := client.ExportID{Source: 2, Destination: 1}
	payment := webhook.Data{ID: "payment", Sale: regexp.MustCompile(`sale=(\w+)`).FindStringSubmatch(paid.first)[1]}
	payment.Line = client.Line{Kind: client.KindImported, Amount: 12_40, Counterparty: "holm-1-abcd", Export: &export}
	tell(webhook.PaymentReceived, payment)
	says(paid, "<h2>Paid")
	tell(webhook.LineForgotten, payment)
	says(paid, "Ask us before you pay again")

	correction := webhook.Data{ID: "correction", Line: client.Line{Kind: client.KindCorrected, Amount: 12_40}}
	correction.Meaning = client.Meaning{Purpose: client.PurposePayment, Corrects: client.Correction{Export: export, Counterparty: payment.Counterparty}}
	tell(webhook.LineAdded, correction)
	says(paid, "<h2>Paid")
	says(other, "Waiting for payment")

	correction.ID, correction.Corrects.Export.Index = "of a payment that the shop never heard of", 1
	tell(webhook.LineAdded, correction)
	says(other, "Ask us before you pay again")
}

// port is one that the network has claimed, and does not use.
func (w *world) port() string { return strconv.Itoa(w.network.Regions[0].SparePort()) }

// A purchase is the address of an order's page, and what that first said.
type purchase struct{ url, first string }

func (w *world) buy(t *testing.T, origin string) purchase {
	response := must(http.Post(origin+"/orders", "", nil))(t)
	defer response.Body.Close()
	return purchase{response.Request.URL.String(), string(must(io.ReadAll(response.Body))(t))}
}

func (p purchase) page(t *testing.T) string {
	response := must(http.Get(p.url))(t)
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body))(t))
}

// pay follows an order's link as a wallet would, but for the amount.
func (w *world) pay(t *testing.T, p purchase, amount charter.Amount) {
	link := must(url.ParseQuery(html.UnescapeString(regexp.MustCompile(`#pay\?([^"]+)`).FindStringSubmatch(p.first)[1])))(t)
	from, to := must(w.network.Charter.ParseAddress(w.Ada))(t), must(w.network.Charter.ParseAddress(link.Get("to")))(t)
	payment := order.Pay{To: to, Amount: amount, Memo: link.Get("item") + " " + link.Get("memo")}
	must(w.network.Regions[0].Client().As(w.Secret).Send(t.Context(), from.Account, order.NewID(), payment))(t)
}
