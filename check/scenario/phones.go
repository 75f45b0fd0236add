package scenario

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/order"
)

// This file plays a mobile operator, who calls the USSD gateway.

const (
	phonePIN = "7391"
	// mostShown is how many characters one USSD message holds.
	mostShown = 182
)

type gateway struct {
	*service
	url    string
	record *record.Record
}

func (t *trial) openGateway(number int) *gateway {
	desk := t.NewDesk()
	running := serve(desk, "ussd", "serve", "--no-passphrase", "--listen", t.SpareAddress(number), "--within", "1s")
	return &gateway{running, fmt.Sprintf("http://%s/%s", t.SpareAddress(number), awaitFile(desk.Path("ussd/token"))), t.Record}
}

type plainPhone struct {
	gateway *gateway
	member  crowd.Member
	number  string
	// Each payment has a sum of its own, by which screens name it.
	errands map[string]*record.Errand
	// yeses are the callbacks that confirmed them.
	yeses []url.Values
}

func (t *trial) linkPhone(g *gateway, member crowd.Member) *plainPhone {
	p := &plainPhone{gateway: g, member: member, number: fmt.Sprintf("+2547%08d", member.Address.Account%1e8), errands: map[string]*record.Errand{}}
	var office struct {
		Key  charter.Key
		Code string
	}
	v := t.crowd.Visit(t.regionOf(member))
	reportOf(g.desk, &office, "ussd", "key", p.number)
	v.Must(v.Sign(member, order.AddKey{Key: office.Key}))
	v.Must(v.Sign(member, order.SetLimit{Daily: crowd.Pick(t.Rand, []charter.Amount{3000, clerkFunds})}))
	reportOf(g.desk, &office, "ussd", "link", p.number, t.written(member))
	if _, screen := t.dial(p, office.Code, phonePIN, phonePIN); !strings.Contains(screen, "PIN is set") {
		rig.Fail("a new phone was told %q", screen)
	}
	return p
}

var phoneOutcome = regexp.MustCompile(`(Paid|Sent|JUST PAID|Not paid:) (\d+\.\d\d) KSD`)

// post makes one callback, and records what its screen says of any payment. It returns "" if there was no answer.
func (p *plainPhone) post(callback url.Values, patience time.Duration) string {
	response, err := (&http.Client{Timeout: patience}).PostForm(p.gateway.url, callback)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // Half a screen says no more than the whole.
	screen := string(body)
	_, shown, _ := strings.Cut(screen, " ") // after CON or END
	p.gateway.record.Expect(promise.Screens, utf8.RuneCountInString(shown) <= mostShown, "a screen is too long for a phone: %q", screen)
	if found := phoneOutcome.FindStringSubmatch(screen); found != nil {
		switch errand := p.errands[found[2]]; {
		case errand == nil:
			rig.Fail("a phone was told of a sum that it never entered: %q", screen)
		case found[1] == "Not paid:":
			errand.NotPaid = append(errand.NotPaid, screen)
		default:
			errand.Paid = append(errand.Paid, screen)
		}
	}
	return screen
}

func (p *plainPhone) callback(session string, inputs ...string) url.Values {
	return url.Values{"sessionId": {session}, "phoneNumber": {p.number}, "text": {strings.Join(inputs, "*")}}
}

// dial begins a session, and gives inputs for as long as it asks for more. It returns the last screen.
func (t *trial) dial(p *plainPhone, inputs ...string) (session, screen string) {
	session = fmt.Sprint(t.Uint64())
	for given := range len(inputs) + 1 {
		if screen = p.post(p.callback(session, inputs[:given]...), crowd.Patience); !strings.HasPrefix(screen, "CON") {
			break
		}
	}
	return session, screen
}

// offer dials as far as the question before a new payment, and returns the callback that would say yes.
func (t *trial) offer(p *plainPhone) (*record.Errand, url.Values) {
	payee, sum := t.anyPayee(), charter.Amount(101+len(p.errands))
	errand := t.newErrand(promise.PlainPhones, p.member, payee, sum, "")
	p.errands[decimal(sum)] = errand
	inputs := []string{phonePIN, "2", t.written(payee), decimal(sum)}
	session, _ := t.dial(p, inputs...)
	return errand, p.callback(session, append(inputs, "1")...)
}

// payByPhone makes a payment whose yes may be dropped, repeated, or held up until she has dialled again.
func (t *trial) payByPhone(p *plainPhone) {
	errand, yes := t.offer(p)
	p.yeses = append(p.yeses, yes)
	if t.IntN(6) == 0 {
		if _, menu := t.dial(p, phonePIN); strings.Contains(menu, "2 Pay") {
			errand.NotPaid = append(errand.NotPaid, "its yes came after she had dialled again")
		}
	}
	t.wait(0, 0.3) // She reads the screen, and a fault may begin.
	for range 1 + t.IntN(3) {
		p.post(yes, crowd.Pick(t.Rand, []time.Duration{3 * time.Millisecond, 10 * time.Millisecond, crowd.Patience}))
	}
	p.post(crowd.Pick(t.Rand, p.yeses), crowd.Patience)
}

// guessPINs demands that five wrong ones lock a phone, though the gateway is killed after each.
func (t *trial) guessPINs(p *plainPhone) {
	for guess := range 5 {
		p.awaitGateway()
		t.dial(p, fmt.Sprint(2580+guess))
		p.gateway.restart()
	}
	p.awaitGateway()
	_, screen := t.dial(p, phonePIN, "1")
	t.Record.Expect(promise.PlainPhones, strings.Contains(screen, "Too many"), "after five wrong PINs, the right one was told %q", screen)
}

func (p *plainPhone) awaitGateway() {
	if !rig.Within(patience, func() bool { return p.post(p.callback("hello"), crowd.Patience) != "" }) {
		rig.Fail("the gateway does not answer")
	}
}

// payWithNoLimit demands that the gateway pays nothing once a registrar has ended the account's limit.
func (t *trial) payWithNoLimit(p *plainPhone) {
	v := t.crowd.Visit(t.regionOf(p.member))
	v.Must(v.Sign(crowd.Member{Address: v.Town.Treasury.Address, Secret: v.Region.Registrar}, order.GrantLimit{Account: p.member.Address.Account}))
	errand, yes := t.offer(p)
	errand.NotPaid = append(errand.NotPaid, "its account has no daily limit")
	p.post(yes, crowd.Patience)
}
