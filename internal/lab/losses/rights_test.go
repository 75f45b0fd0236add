package losses

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// This judge plays each lasting thing that a key can make against each way to lose that key, under each
// condition of the network. It then tries to use the thing, as its holder would. A row is named thing/loss.
//
// A pass is good only while its key may read, so the rows that read stand for it. Requests that are
// under way when a key is lost, such as feeds and uploads, are a node's, and package api tests them.

// A legacy is a lasting thing that a key can make.
type legacy struct {
	name   string
	kind   order.Kind // that makes it, or zero if no order does
	nature nature
	office office       // of its maker, if that is an officer
	ready  func(*scene) // what must be so beforehand
	make   func(s *scene, by *charter.Secret)
	// uses each report whether it has its effect. If it stays all must, and if it ends none may.
	uses uses
}

type uses map[string]func(*scene) bool

// A nature says what should become of a legacy.
type nature int

const (
	power       nature = iota // The key itself can do it.
	grant                     // It lets money leave, or somebody in, later.
	device                    // It is another key, or what that key made.
	reader                    // It is a key that only reads, of which no purse hears.
	restriction               // It takes a right away.
	deed                      // It is done, and others rely on it.
)

type verdict int

const (
	eitherWay verdict = iota // No promise says.
	ends
	stays
)

// A keyLoss is a way to lose a key.
type keyLoss struct {
	name    string
	atPurse bool
	// twist is set if it differs from another only in whether the key stops. Restores are slow, so it meets them only with powers.
	twist bool
	lose  func(*scene)
	then  func(*scene) // what follows before any cargo crosses
	// verdict is for a legacy of the lost key's, or else of a key that was not lost.
	verdict func(l legacy, c condition, ofLostKey bool) verdict
	// atHomeOnly is set if the keys that it added unseen stay. A purse admits none on the word of a key that it has revoked.
	atHomeOnly bool
}

// A condition says when cargo crosses and which region burns. Cargo always crosses at the end.
type condition struct {
	name string
	// steps are played in order. Those that are not "appoint", "make", "lose" or "then" are moves.
	steps string
	// unseen is set if no news of the legacy has reached the purse when the key is lost.
	unseen bool
	// onlyAtPurse is set if the key makes the legacy after it is lost, as it can until home hears.
	onlyAtPurse bool
	// forgets is set if home's books go back to before the loss.
	forgets bool
}

var conditions = []condition{
	{name: "linked", steps: "appoint settle make settle lose then"},
	{name: "split", steps: "appoint settle make lose then", unseen: true},
	{name: "key-given-in-the-split", steps: "appoint make lose then", unseen: true},
	{name: "made-before-home-hears", steps: "appoint settle lose make then", unseen: true, onlyAtPurse: true},
	{name: "home-restored", steps: "appoint settle make settle lose then settle backup restore:1 runbook"},
	{name: "home-restored-in-the-split", steps: "appoint settle make lose then backup restore:1 runbook", unseen: true},
	{name: "home-forgets-the-loss", steps: "appoint settle make settle backup lose then settle restore:1 runbook", forgets: true},
	{name: "home-forgets-the-loss-and-not-the-split", steps: "appoint settle make backup lose then settle restore:1 runbook", unseen: true, forgets: true},
	{name: "holder-forgets-the-loss", steps: "appoint settle make settle backup lose then settle restore:2 runbook"},
}

// A scene is a world in which one key is lost.
type scene struct {
	*world
	lost *charter.Secret
	// kept is a key of the same kind that is not lost, and heir is the one that should act afterwards.
	kept, heir *charter.Secret
	maker      *charter.Secret
	// held is what the account that a legacy draws on had when the key was lost.
	held charter.Amount
	// subject is the account that an officer's legacy is about, and paper the order that waits for a second signature.
	subject charter.AccountID
	paper   *order.Signed
}

// A troupe is the members' half of the judge, or the officers'.
type troupe struct {
	legacies []legacy
	losses   []keyLoss
	begin    func(legacy) *scene
	appoint  func(*scene, legacy) // gives the key that will be lost its rights
	payer    func(*scene) person
}

func (s *scene) copy() *scene {
	copied := *s
	copied.world = s.clone()
	return &copied
}

// gives reports whether an order is carried out. A stranger signs first, since anybody may add a signature.
func (s *scene) gives(at charter.Address, body order.Body, by ...*charter.Secret) bool {
	r := s.region(at.Region)
	return s.submit(r.Sign(at.Account, r.View.Replacing(body), append([]*charter.Secret{s.Secret("stranger")}, by...)...))
}

// does is gives for an order that the scene needs.
func (s *scene) does(at charter.Address, body order.Body, by ...*charter.Secret) {
	demand(s.gives(at, body, by...), "the scene cannot be set", fmt.Sprintf("%T%+v", body, body))
}

// stage returns the scene from which all of a legacy's rows begin.
func (tr troupe) stage(l legacy) *scene {
	s := tr.begin(l)
	if l.ready != nil {
		l.ready(s)
	}
	s.settle()
	return s
}

func (tr troupe) play(s *scene, l legacy, loss keyLoss, c condition, ofLostKey bool) *scene {
	if s.maker = s.kept; ofLostKey {
		s.maker = s.lost
	}
	for step := range strings.FieldsSeq(c.steps) {
		s.tick()
		switch step {
		case "appoint":
			tr.appoint(s, l)
		case "make":
			if l.make != nil {
				l.make(s, s.maker)
			}
		case "lose":
			s.held = s.balance(tr.payer(s))
			loss.lose(s)
		case "then":
			if loss.then != nil {
				loss.then(s)
			}
		default:
			s.do(step)
		}
	}
	s.settle()
	return s
}

func (s *scene) judgeLegacy(t *testing.T, l legacy, c condition, want verdict) {
	whose := map[bool]string{true: "the lost key", false: "a key that was not lost"}[s.maker == s.lost]
	for _, use := range slices.Sorted(maps.Keys(l.uses)) {
		switch works := l.uses[use](s.copy()); {
		case works && want == ends:
			t.Errorf("%s: %s of %s should have ended, and still %s", c.name, l.name, whose, use)
		case !works && want == stays:
			t.Errorf("%s: %s of %s should have stayed, and no longer %s", c.name, l.name, whose, use)
		}
	}
}

func (tr troupe) judgeRow(t *testing.T, staged *scene, l legacy, loss keyLoss) {
	defer failOnWrong(t)
	for _, c := range conditions {
		if c.onlyAtPurse && !loss.atPurse || loss.twist && l.nature != power && strings.Contains(c.steps, "restore") {
			continue
		}
		for _, ofLostKey := range []bool{true, false} {
			if want := loss.verdict(l, c, ofLostKey); want != eitherWay {
				judged := l
				if loss.atHomeOnly && l.nature == device && c.unseen && ofLostKey && want == stays {
					judged.uses = maps.Clone(l.uses)
					maps.DeleteFunc(judged.uses, func(use string, _ func(*scene) bool) bool { return strings.HasSuffix(use, "at the purse") })
				}
				tr.play(staged.copy(), l, loss, c, ofLostKey).judgeLegacy(t, judged, c, want)
			}
		}
	}
}

// noLoss shows that each use can work. One that never does would pass for one that has ended.
var noLoss = keyLoss{name: "not-lost", lose: func(*scene) {}, verdict: func(_ legacy, c condition, ofLostKey bool) verdict {
	if c == conditions[0] && ofLostKey {
		return stays
	}
	return eitherWay
}}

func (tr troupe) judge(t *testing.T) {
	t.Parallel()
	for _, l := range tr.legacies {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			staged := tr.stage(l)
			for _, loss := range append([]keyLoss{noLoss}, tr.losses...) {
				t.Run(loss.name, func(t *testing.T) {
					tr.judgeRow(t, staged, l, loss)
				})
			}
		})
	}
}

func TestNoRightOutlivesAMembersKey(t *testing.T)   { memberTroupe.judge(t) }
func TestNoRightOutlivesAnOfficersKey(t *testing.T) { officerTroupe.judge(t) }

// leavesNothing says of the other kinds of order why no right rests on their signer's key afterwards.
var leavesNothing = map[order.Kind]string{
	order.KindPay:       "the money has moved",
	order.KindPayMany:   "the money has moved",
	order.KindPayRun:    "the money has moved",
	order.KindRefund:    "the money has moved",
	order.KindCollect:   "the money has moved",
	order.KindLoadPurse: "the money is in her own purse, which has her keys",
	order.KindSendHome:  "the money comes to her own account",
	order.KindEnrol:     "it uses up the invitation",
	order.KindIssue:     "a quorum of trustees signs, and the money is made",
	order.KindSetCap:    "a quorum of trustees signs, and their successors inherit it",
	order.KindReconcile: "a quorum of trustees signs, and the books are corrected",
	order.KindReinstate: "a quorum of trustees signs, and their successors inherit it",
}

func TestEveryKindOfOrderSaysWhatOutlastsItsKey(t *testing.T) {
	legacies := slices.Concat(memberTroupe.legacies, officerTroupe.legacies)
	for _, kind := range everyKindOfOrder() {
		played := slices.ContainsFunc(legacies, func(l legacy) bool { return l.kind == kind })
		if played == (leavesNothing[kind] != "") {
			t.Errorf("%s must either make a legacy, or be in leavesNothing", kind)
		}
	}
}

func everyKindOfOrder() (kinds []order.Kind) {
	for number := range math.MaxUint8 + 1 {
		if kind := order.Kind(number); kind.String() != fmt.Sprint("kind_", number) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// failOnWrong, when deferred, turns a broken demand into a failure of the test.
func failOnWrong(t *testing.T) {
	switch cause := recover().(type) {
	case nil:
	case wrong:
		t.Errorf("%s: %s", cause.clause, cause.detail)
	default:
		panic(cause)
	}
}

func newScene() *scene {
	w := newWorld(ledgertest.New(2))
	return &scene{world: w, lost: w.Secret("lost")}
}
