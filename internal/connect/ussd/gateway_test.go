package ussd_test

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/connect/ussd"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/sale"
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

var teardown []func()

func TestMain(m *testing.M) {
	m.Run()
	for i := range teardown {
		teardown[len(teardown)-1-i]()
	}
}

// startNetwork runs one of two regions, which the tests share.
var startNetwork = sync.OnceValues(func() (*localnet.Network, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "islandline-ussd-")
	if err != nil {
		return nil, err
	}
	teardown = append(teardown, func() { os.RemoveAll(dir) })
	regions := localnet.Regions(2)
	regions[1].Absent = true
	network, err := localnet.Create(localnet.Plan{
		Dir: filepath.Join(dir, "network"), Regions: regions,
		Tune: func(_ string, _ int, config *home.Config) { config.Small = true },
	})
	if err != nil {
		return nil, err
	}
	teardown = append(teardown, func() { network.Close() })
	if network.Binary, err = localnet.Build(ctx, dir); err != nil {
		return nil, err
	}
	if err := network.Start(ctx); err != nil {
		return nil, err
	}
	return network, network.Regions[0].Issue(ctx, 1_000_000_00)
})

const number = "+9990100"

// A member has 100.00, a daily limit of 50.00, a gateway to herself, and a shop to pay.
type member struct {
	*testing.T
	*ussd.Gateway
	region    *localnet.Region
	wallet    *client.Client // her other device, which is the shop's too
	own, shop charter.Address
	// submit, if set, stands between the gateway and the region.
	submit              func(*order.Signed) (client.Receipt, error)
	cutOff, archiveAway bool
}

type line struct {
	*client.Client
	m *member
}

func (l line) Submit(ctx context.Context, signed *order.Signed) (client.Receipt, error) {
	if l.m.submit != nil {
		return l.m.submit(signed)
	}
	return l.Client.Submit(ctx, signed)
}

func (l line) Order(ctx context.Context, account charter.AccountID, id order.ID) (client.Receipt, error) {
	receipt, err := l.Client.Order(ctx, account, id)
	if err == nil && l.m.archiveAway {
		<-ctx.Done() // The client asks until then.
		return client.Receipt{}, &client.Problem{Answer: client.Busy, Code: client.CodeUnavailable, Archived: true}
	}
	return receipt, err
}

func (l line) Time(ctx context.Context) (client.Readiness, error) {
	if l.m.cutOff {
		return client.Readiness{}, context.DeadlineExceeded
	}
	return l.Client.Time(ctx)
}

func unregistered(t *testing.T) *member {
	t.Parallel()
	network, secret := must(startNetwork())(t), charter.NewSecret()
	m := &member{T: t, region: network.Regions[0], wallet: network.Regions[0].Client().As(secret)}
	m.Gateway = &ussd.Gateway{
		Dir: t.TempDir(), Master: charter.NewSecret(), Charter: network.Charter, Log: slog.New(slog.DiscardHandler),
		Connect: func(_ charter.RegionID, secret *charter.Secret) ussd.Ledger {
			return line{m.region.Client().As(secret), m}
		},
	}
	opened := m.register(order.Open{Members: []order.Member{{Key: secret.Key(), Name: "Ada"}, {Key: secret.Key(), Name: "Bram\u2028" + strings.Repeat("x", 100)}}})
	m.own = must(m.Charter.ParseAddress(opened.Opened))(t)
	m.shop = charter.Address{Region: m.own.Region, Account: m.own.Account + 1}
	must(m.region.Client().As(m.region.Treasurer).Send(t.Context(), charter.Treasury, order.NewID(), order.Pay{To: m.own, Amount: 100_00}))(t)
	return m
}

func newMember(t *testing.T) *member {
	m := unregistered(t)
	m.order(order.NewID(), order.AddKey{Key: must(m.Key(t.Context(), number))(t)})
	m.order(order.NewID(), order.SetLimit{Daily: 50_00})
	m.dial(m.link(), "2580", "2580").sees("END Your PIN is set")
	return m
}

func (m *member) register(body order.Body) client.Receipt {
	return must(m.region.Client().As(m.region.Registrars[0]).Send(m.Context(), charter.Treasury, order.NewID(), body))(m.T)
}

func (m *member) order(id order.ID, body order.Body) {
	must(m.wallet.Send(m.Context(), m.own.Account, id, body))(m.T)
}

func (m *member) link() string {
	_, code, err := m.Link(m.Context(), number, m.own)
	check(m.T, err)
	return code
}

func (m *member) has(want charter.Amount) {
	m.Helper()
	if got := must(m.wallet.Account(m.Context(), m.own.Account))(m.T).Balance; got != want {
		m.Fatalf("the balance is %d, want %d", got, want)
	}
}

// A session is as a mobile operator keeps it.
type session struct {
	*member
	id     string
	inputs []string
	screen ussd.Screen
}

func (m *member) dial(inputs ...string) *session {
	return (&session{member: m, id: rand.Text()}).repeat().types(inputs...)
}

// offer stops at the screen that asks whether to pay the shop.
func (m *member) offer(amount string) *session {
	return m.dial("2580", "2", strings.Split(m.Charter.FormatAddress(m.shop), "-")[1], amount)
}

func (s *session) callback() ussd.Screen {
	return s.Answer(s.Context(), ussd.Callback{Session: s.id, Phone: number, Text: strings.Join(s.inputs, "*")})
}

func (s *session) repeat() *session {
	if s.screen = s.callback(); octets(string(s.screen[len("END "):])) > 160 || utf8.RuneCountInString(string(s.screen[len("END "):])) > 160 {
		s.Errorf("no handset can show %q", s.screen)
	}
	return s
}

func (s *session) types(inputs ...string) *session {
	for _, input := range inputs {
		s.inputs = append(s.inputs, input)
		s.repeat()
	}
	return s
}

func (s *session) sees(pattern string) *session {
	s.Helper()
	if !regexp.MustCompile("(?s)" + pattern).MatchString(string(s.screen)) {
		s.Fatalf("after %q the screen is %q, want %q", s.inputs, s.screen, pattern)
	}
	return s
}

func TestAMemberPaysWithinHerLimitAndLooksBack(t *testing.T) {
	m := newMember(t)
	m.offer("12.40").sees(`^CON Pay 12.40 KSD to Bram x+\.\. skerry-\S+\?\n1 Pay\n2 Cancel$`).types("1").sees("^END Paid 12.40 KSD to Bram")
	m.offer("40").types("1").sees("^END Not paid: 40.00 .* Over your daily limit")
	m.offer("1").types("2").sees("^END Cancelled")
	m.dial("2580", "1").sees("^END Balance 87.60 KSD.*left 37.60")
	m.dial("2580", "3").sees(`^END [^\n]* -12.40 skerry\S+\n[^\n]* \+100.00`)
	m.dial("2580", "2", m.Charter.FormatAddress(charter.Address{Region: 2, Account: 7}), "1", "1").sees("^END Sent 1.00 KSD .* link or boat")
	for _, amount := range []string{"1.01", "1.02", "1.03", "1.04", "1.05"} {
		m.offer(amount).types("1")
	}
	m.dial("2580", "3").sees(`^END [^\n]* -1.05`)
	m.has(81_45)
	m.order(order.NewID(), order.SetLimit{})
	m.dial("2580", "1").sees("being raised")
}

func TestWhatIsMistypedPaysNothing(t *testing.T) {
	m := newMember(t)
	for _, amount := range []string{"", "0", "-1", "1.234", "lots"} {
		m.offer(amount).sees("^END That is not an amount").types("1").sees("no new payment")
	}
	m.offer("12*1").sees("^END That was not understood")
	for payee, want := range map[string]string{"4294967295": "no such open account", "skerry-1-zzzz": "no account's", m.Charter.FormatAddress(m.own): "your own"} {
		m.dial("2580", "2", payee, "1").sees("^END .*" + want).types("1")
	}
	m.has(100_00)
}

func TestCallbacksThatAreRepeatedAtOnceOrLongAfterPayOnce(t *testing.T) {
	m := newMember(t)
	first := m.offer("5")
	first.inputs = append(first.inputs, "1")
	var copies sync.WaitGroup
	for range 8 {
		copies.Go(func() {
			if screen := first.callback(); !strings.HasPrefix(string(screen), "END Paid 5.00") {
				t.Errorf("a copy got %q", screen)
			}
		})
	}
	copies.Wait()
	m.offer("1").types("1")
	first.repeat().sees("no new payment")
	(&session{member: m, id: first.id}).types(first.inputs[:4]...).sees("already been answered").types("1")
	m.has(94_00)
}

func TestACallerWhoseLastScreenWasDroppedIsToldAndDoesNotPayAgainByHabit(t *testing.T) {
	m := newMember(t)
	m.offer("5").types("1")
	m.dial("2580").sees("^CON Last: Paid 5.00")
	m.offer("5").sees("JUST PAID 5.00").types("1").sees("Cancelled")
	m.has(95_00)
	m.offer("5").types("9").sees("^END Paid")
	m.has(90_00)
}

func TestAPhonePaysThoughItsLastReceiptIsInAnArchiveOutOfReach(t *testing.T) {
	m := newMember(t)
	m.offer("5").types("1")
	m.archiveAway = true
	m.dial("2580").sees("^CON Last: Paid 5.00")
	m.offer("5").sees("JUST PAID 5.00").types("1").sees("Cancelled")
	m.offer("7").types("1").sees("^END Paid")
	m.has(88_00)
}

var errSilence = client.NewProblem(client.CodeUnknown, "no answer")

func TestAPaymentInDoubtBarsOthersUntilItsEndIsKnown(t *testing.T) {
	m := newMember(t)
	var held *order.Signed
	silence := func(signed *order.Signed) (client.Receipt, error) {
		if held == nil {
			held = signed
		}
		return client.Receipt{}, errSilence
	}
	m.submit = silence
	doubted := m.offer("5").types("1").sees("^END Not confirmed yet: 5.00 .* may be paid")
	m.submit = func(*order.Signed) (client.Receipt, error) {
		return client.Receipt{}, client.NewProblem(client.CodeBusy, "")
	}
	doubted.repeat().sees("Not confirmed yet")
	m.offer("6").sees("^END Last: Not confirmed yet.*No new payment").types("1")

	// It arrives late.
	must(m.wallet.Submit(t.Context(), held))(t)
	m.submit = nil
	m.dial("2580").sees("Last: Paid 5.00")
	m.has(95_00)

	// The next arrives only after she has dialled again, and been told that it is not paid.
	m.submit, held = silence, nil
	doubted = m.offer("7").types("1")
	m.submit = nil
	m.dial("2580").sees("Last: Not paid: 7.00")
	if _, err := m.wallet.Submit(t.Context(), held); err == nil {
		t.Error("a payment was made after it was called off")
	}
	doubted.repeat().sees("Not paid")
	m.has(95_00)
}

func TestAPaymentThatWasTurnedAwayIsNotMadeByARepeat(t *testing.T) {
	m := newMember(t)
	m.submit = func(*order.Signed) (client.Receipt, error) {
		return client.Receipt{}, client.NewProblem(client.CodeFenced, "")
	}
	turnedAway := m.offer("5").types("1").sees("Not paid.*Try later")
	m.submit = nil
	turnedAway.repeat().sees("Not paid")
	m.has(100_00)
}

func TestAYesThatMetASilentRegionIsNotMadeByARepeat(t *testing.T) {
	m := newMember(t)
	m.offer("5").types("1").sees("^END Paid")
	shown := m.offer("5")
	m.cutOff = true
	unheard := shown.types("9").sees("Not paid.*Try later")
	m.cutOff = false
	m.dial("2580").sees("Last: Not paid")
	unheard.repeat().sees("Not paid")
	m.has(95_00)
}

func TestAYesThatComesAfterSheHasDialledAgainPaysNothing(t *testing.T) {
	m := newMember(t)
	dropped := m.offer("5")
	m.dial("2580").sees("^CON 1 Balance")
	dropped.types("1").sees("no new payment was made")
	m.has(100_00)
}

func TestATillsCodeIsPaidOnceByAPhoneAndAWallet(t *testing.T) {
	m := newMember(t)
	oars := sale.Sale{To: m.shop, Amount: 60_00, Reference: sale.NewReference()}
	m.dial("2580", "2", oars.Code(m.Charter), "6").sees("do not match")
	m.dial("2580", "2", oars.Code(m.Charter), "60", "1").sees("Over your daily limit")
	m.register(order.GrantLimit{Account: m.own.Account, Daily: 500_00})
	m.dial("2580", "2", oars.Code(m.Charter), "60", "1").sees("^END Paid")
	m.dial("2580", "2", oars.Code(m.Charter), "60").sees("already paid")

	yarn := sale.Sale{To: m.shop, Amount: 10_00, Reference: sale.NewReference()}
	slower := m.dial("2580", "2", yarn.Code(m.Charter), "10")
	m.order(yarn.ID(m.Charter, m.own, 0), order.Pay{To: m.shop, Amount: yarn.Amount, Memo: yarn.Memo("Yarn")})
	slower.types("1").sees("^END Paid")
	m.has(30_00)
	if lines := must(m.wallet.History(t.Context(), m.shop.Account, client.HistoryQuery{}))(t).Lines; lines[0].Memo != oars.Memo("") {
		t.Errorf("the till sees %+v", lines)
	}
}

func TestFiveWrongPINsLockThePhoneAndARepeatIsNoTry(t *testing.T) {
	m := newMember(t)
	m.dial("1111").repeat().repeat().sees("Tries left: 4").types("1").sees("Tries left: 3")
	m.dial("2580", "4", "1234").sees("A thief would try")
	m.dial("2580", "4", "1470", "1471").sees("differ")
	m.dial("2580", "4", "1470", "1470").repeat().sees("PIN is set")
	var guesses sync.WaitGroup
	for range 4 {
		guesses.Go(func() { m.dial("2580") })
	}
	guesses.Wait()
	m.dial("2580").sees("Too many wrong PINs")
	m.dial("1470", "1").sees("Too many wrong PINs")

	// The office's code shows nothing, and works once.
	code := m.link()
	m.dial(code, "1").sees("^END A PIN is 4 to 12 digits")
	m.dial(code, "3690", "3690").sees("PIN is set")
	m.dial(code).sees("That is wrong")
	m.dial("3690", "1").sees("Balance")
}

func TestOnlyAnAccountThatGrantsTheKeyAndHasALimitIsServed(t *testing.T) {
	m := unregistered(t)
	m.dial().sees("not registered")
	key := must(m.Key(t.Context(), "+999 01-00"))(t)
	for _, next := range []struct {
		want error
		then order.Body
	}{{ussd.ErrNotGranted, order.AddKey{Key: key}}, {ussd.ErrNoLimit, order.SetLimit{Daily: 1_00}}} {
		if _, _, err := m.Link(t.Context(), number, m.own); err != next.want {
			t.Fatalf("linking gives %v, want %v", err, next.want)
		}
		m.dial().sees("not registered")
		m.order(order.NewID(), next.then)
	}
	m.dial(m.link(), "2580", "2580")
	m.register(order.GrantLimit{Account: m.own.Account})
	m.offer("1").sees("needs a daily limit").types("1")
	m.order(order.NewID(), order.RevokeKey{Key: key})
	m.dial("2580", "1").sees("can no longer use")
	must(m.Remove(t.Context(), number))(t)
	m.dial().sees("not registered")
	m.has(100_00)
}

func TestOnlyTheOperatorsURLIsAnswered(t *testing.T) {
	m := newMember(t)
	server := httptest.NewServer(must(m.Handler(time.Minute))(t))
	defer server.Close()
	token := strings.TrimSpace(string(must(os.ReadFile(m.TokenFile()))(t)))
	for _, c := range []struct{ path, session, phone, want string }{
		{token, "1", number, "CON Enter your PIN"},
		{token, "1", " 9990100", "CON Enter your PIN"},
		{token, "1", "+9990101", "END This phone is not registered"},
		{token, "1", "../token", "END This phone is not registered"},
		{token, "", number, "a callback is a POST"},
		{"", "1", number, "404"},
		{token + "x", "1", number, "404"},
	} {
		response := must(http.PostForm(server.URL+"/"+c.path, url.Values{"sessionId": {c.session}, "phoneNumber": {c.phone}, "text": {""}}))(t)
		if body := must(io.ReadAll(response.Body))(t); !strings.HasPrefix(string(body), c.want) {
			t.Errorf("%+v got %s", c, body)
		}
		response.Body.Close()
	}
}
