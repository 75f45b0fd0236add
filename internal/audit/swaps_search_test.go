package audit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

var swapStories = flag.Int("swaps", 60, "how many random stories of spares to play")

// A refit is a random story in which Skerry swaps in spares while amendments, swaps and cargo are at sea, and it
// is restored. After each move a thief tries, on every region, all the keys that have gone out of service or not yet come in.
type refit struct {
	*disaster
	dice *rand.Rand
	told []string

	swaps     []madeSwap // in Skerry's surviving history
	papers    [][]byte   // every amendment and true swap, in the order of signing
	entries   []charter.Region
	cargo     []parcelAtSea
	lastNode  charter.NodeID
	backup    *ledgertest.Books
	backedUp  []madeSwap
	trades    []*trading
	restarted bool
}

// A madeSwap has how many amendments Skerry had taken by then.
type madeSwap struct {
	dead, spare charter.NodeID
	heard       uint64
}

type parcelAtSea struct {
	to  *ledgertest.Region
	raw []byte
}

// A trading's payments are distinct powers of two, so its payee's balance shows which have come, and whether any came twice.
type trading struct {
	payer, payee ledgertest.Member
	paid, sure   charter.Amount // sure are those since the last restart
}

const tradersFunds = 1 << 40

func TestSearchSparesAndSwaps(t *testing.T) {
	t.Parallel()
	moves := strings.Fields("swap swap swap swap repeat sign pay pay pay load load drop drop paper paper paper sail sail " +
		"amend amend amend hear hear backup reboot")
	for seed := range uint64(*swapStories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := beginRefit(t, seed)
			rare := [][]string{nil, {"restore"}, {"restart", "cure"}}[seed%3]
			for range 15 + r.dice.IntN(25) {
				r.do(oneOfThese(r.dice, slices.Concat(moves, rare)...))
				r.checkWhoServes()
				r.attack()
			}
			r.end()
		})
	}
}

func beginRefit(t *testing.T, seed uint64) *refit {
	d := beforeDisasterIn(t, ledgertest.New(3))
	r := &refit{disaster: d, dice: rand.New(rand.NewPCG(seed, 77)), lastNode: charter.RegionSize}
	t.Cleanup(func() { t.Log(r.told) })
	for i, pair := range [][2]int{{0, 1}, {0, 2}, {1, 0}} {
		r.trades = append(r.trades, &trading{
			payer: d.Ledgers[pair[0]].Member(fmt.Sprint("payer", i), tradersFunds), payee: d.Ledgers[pair[1]].Member(fmt.Sprint("payee", i), 0),
		})
	}
	r.entries = []charter.Region{*d.Charter.Region(1)}
	r.enact(d.Amend(r.stocked(*d.Charter.Region(1))))
	r.announceAll()
	d.Settle()
	r.do("backup")
	return r
}

func (r *refit) do(move string) {
	r.told = append(r.told, move)
	r.Now += 1000
	from, to := r.twoRegions()
	switch move {
	case "swap":
		r.swap()
	case "repeat":
		r.repeatSwap()
	case "sign":
		r.sign()
	case "pay":
		r.pay(oneOfThese(r.dice, r.trades...))
	case "load":
		r.sign()
		for _, raw := range slices.Concat(from.Notices(), from.Load(to, certificate.Controls, certificate.Exports)) {
			if !charter.IsSwap(raw) { // Those are among the papers, unless they are the thief's.
				r.cargo = append(r.cargo, parcelAtSea{to, raw})
			}
		}
	case "drop":
		for _, i := range r.dice.Perm(len(r.cargo))[:len(r.cargo)/2] {
			r.cargo[i].to.Unload([][]byte{r.cargo[i].raw})
		}
	case "paper":
		to.Unload([][]byte{oneOfThese(r.dice, r.papers...)})
	case "sail":
		r.sail(from, to)
	case "hear":
		oneOfThese(r.dice, r.skerry, to).Unload(r.amendments())
	case "amend":
		r.amend()
	case "backup":
		r.backup, r.backedUp = r.skerry.Books.Clone(), slices.Clone(r.swaps)
	case "reboot":
		r.reboot(from)
	default:
		r.restart(move)
	}
}

func (r *refit) twoRegions() (from, to *ledgertest.Region) {
	first := oneOfThese(r.dice, 0, 0, 1, 2)
	return r.Ledgers[first], r.Ledgers[(first+1+r.dice.IntN(2))%3]
}

func (r *refit) home() *charter.Region { return r.skerry.Charter().Region(1) }

// swap names any machines that Skerry has ever had, and mostly a node and a spare.
func (r *refit) swap() {
	was := *r.home()
	dead, spare := oneOfThese(r.dice, was.Nodes...).ID, 1+charter.NodeID(r.dice.IntN(int(r.lastNode)))
	if len(was.Spares) > 0 && r.dice.IntN(6) > 0 {
		spare = oneOfThese(r.dice, was.Spares...).ID
	}
	err := r.skerry.Swap(dead, spare)
	r.told = append(r.told, fmt.Sprintf("(%d>%d %t)", dead, spare, err == nil))
	switch is := r.home(); {
	case err != nil && len(r.swaps) == 0 && !r.restarted && was.Spare(spare) != nil:
		r.Fatalf("the first swap is refused: %v", err)
	case err != nil && !reflect.DeepEqual(*is, was):
		r.Fatal("a swap that was refused has changed the region")
	case err != nil:
	case was.Spare(spare) == nil || is.Node(dead) != nil || is.Node(spare) == nil || len(is.Nodes) != charter.RegionSize:
		r.Fatalf("spare %d was to take the place of node %d, and the region is %+v", spare, dead, *is)
	default:
		r.swaps = append(r.swaps, madeSwap{dead, spare, r.skerry.Charter().Number})
	}
}

// repeatSwap is an operator who had no answer.
func (r *refit) repeatSwap() {
	if len(r.swaps) == 0 {
		return
	}
	was, again := *r.home(), oneOfThese(r.dice, r.swaps...)
	if _ = r.skerry.Swap(again.dead, again.spare); !reflect.DeepEqual(*r.home(), was) {
		r.Fatalf("to repeat %+v has changed the region", again)
	}
}

func (r *refit) sign() { r.papers = append(r.papers, r.skerry.SignSwaps()...) }

func (r *refit) pay(t *trading) {
	if amount := t.paid + 1; carriedOut(t.payer, order.Pay{To: t.payee.Address(), Amount: amount}) {
		t.paid, t.sure = t.paid+amount, t.sure+amount
	}
}

func (r *refit) sail(from, to *ledgertest.Region) {
	r.sign()
	from.Sail(to)
	if from == r.skerry && to.Charter().Number == from.Charter().Number && !sameNodes(to.Charter().Region(1), r.home()) {
		r.Fatalf("region %d has had all that Skerry knows, and takes other machines for its nodes", to.ID)
	}
}

func sameNodes(a, b *charter.Region) bool {
	return a.Epoch == b.Epoch && reflect.DeepEqual(a.Nodes, b.Nodes)
}

func (r *refit) reboot(region *ledgertest.Region) {
	was := region.Charter().Regions
	if region.Restart(region.Books.Clone()); !reflect.DeepEqual(region.Charter().Regions, was) {
		r.Fatalf("region %d has another charter after a restart", region.ID)
	}
}

func (r *refit) amendments() [][]byte {
	return slices.DeleteFunc(slices.Clone(r.papers), charter.IsSwap)
}

func (r *refit) announceAll() {
	for _, amendment := range r.amendments() {
		r.announce(amendment)
	}
}

// enact keeps Skerry's entry under each amendment's number.
func (r *refit) enact(amendment []byte) {
	r.papers, r.entries = append(r.papers, amendment), append(r.entries, *r.Charter.Region(1))
}

func (r *refit) stocked(entry charter.Region) charter.Region {
	for len(entry.Spares) < charter.MaxSpares {
		r.lastNode++
		entry = r.WithSpares(entry, r.lastNode)
	}
	return entry
}

// amend has the trustees change Skerry's entry, whether or not they know of its swaps. They may draft what the charter refuses.
func (r *refit) amend() {
	entry := *r.Charter.Region(1)
	entry.Nodes, entry.Spares = slices.Clone(entry.Nodes), slices.Clone(entry.Spares)
	what := oneOfThese(r.dice, "ratify", "ratify", "rotate", "officers", "replace", "seat", "drop")
	r.told = append(r.told, "("+what+")")
	switch node := r.dice.IntN(charter.RegionSize); {
	case what == "rotate":
		r.enact(r.Rotate(1))
		return
	case what == "ratify":
		entry.Nodes, entry.Spares = r.home().Nodes, r.home().Spares
		entry = r.stocked(entry)
	case what == "officers":
		entry.Operators = append(slices.Clone(entry.Operators[:1]), r.Secret("operator", len(r.papers)).Key())
	case what == "replace":
		r.lastNode++
		entry.Nodes = append(slices.Delete(entry.Nodes, node, node+1), r.WithSpares(charter.Region{ID: 1}, r.lastNode).Spares...)
	case len(entry.Spares) == 0:
		entry = r.stocked(entry)
	case what == "seat":
		entry.Nodes, entry.Spares = append(slices.Delete(entry.Nodes, node, node+1), entry.Spares[0]), entry.Spares[1:]
		slices.SortFunc(entry.Nodes, func(a, b charter.Node) int { return int(a.ID) - int(b.ID) })
	default:
		entry.Spares = slices.Delete(entry.Spares, node%len(entry.Spares), node%len(entry.Spares)+1)
	}
	if _, err := r.Charter.Preview(r.Charter.Next(charter.Amendment{Region: &entry})); err == nil && !r.revivesAKey(entry) {
		r.enact(r.Amend(entry))
	}
}

// revivesAKey keeps trustees who ratify an old view from naming a key that they have since rotated.
func (r *refit) revivesAKey(entry charter.Region) bool {
	return slices.ContainsFunc(entry.Nodes, func(node charter.Node) bool {
		held := r.Charter.Region(1).Machine(node.ID)
		return held != nil && held.CheckpointKey != node.CheckpointKey
	})
}

// restart raises Skerry's generation, and every region hears of that at once.
func (r *refit) restart(why string) {
	if why == "restore" {
		r.sign()
		r.restoreSkerry()
	}
	if why == "cure" {
		r.enact(r.Cure(1))
	} else {
		r.enact(r.NewGeneration(1))
	}
	if cured := r.Charter.Cured() == 1; cured != (why == "cure") {
		r.Fatalf("the %s is taken for a cure: %t", why, cured)
	}
	r.announceAll()
	r.restarted = true
	for _, t := range r.trades {
		t.sure = 0
	}
	r.recoverAll()
}

// restoreSkerry forgets the swaps since the backup, unless it asks Holm for those that it has.
func (r *refit) restoreSkerry() {
	r.skerry.Restart(r.backup.Clone())
	r.skerry.PutUpFence()
	r.skerry.NumberFence(uint64(r.Now))
	r.skerry.Unload(r.amendments())
	lost := r.swaps
	r.swaps = slices.Clone(r.backedUp)
	if spares := r.home().Spares; len(spares) > 0 && r.skerry.Swap(r.home().Nodes[0].ID, spares[0].ID) == nil {
		r.Fatal("a fenced region has made a swap")
	}
	if r.dice.IntN(2) == 0 {
		return
	}
	for _, raw := range r.holm.Charter().SignedSwaps() {
		swap, _ := charter.ReadSwap(raw)
		at := slices.IndexFunc(lost, func(s madeSwap) bool { return s.dead == swap.Dead && s.spare == swap.Spare })
		was := r.home().Epoch
		if _ = r.skerry.RecallSwap(raw); r.home().Epoch != was && at >= 0 && !slices.Contains(r.swaps, lost[at]) {
			r.swaps = append(r.swaps, madeSwap{swap.Dead, swap.Spare, r.skerry.Charter().Number})
		}
		r.skerry.Flush()
	}
}

// recoverAll goes round the manual, with a charter that has the swaps under which Skerry signs.
func (r *refit) recoverAll() {
	r.sign()
	r.Charter = r.Charter.WithSwaps(r.skerry.Charter().SignedSwaps())
	r.finish()
	r.Charter = r.Charter.Named()
}

// checkWhoServes lets a node that was swapped out come back only by an amendment that contradicts the swaps of its seat:
// one that withdraws the spare which has that seat now, or gives seats to two machines that have had it.
func (r *refit) checkWhoServes() {
	heard := r.skerry.Charter().Number
	for _, swap := range r.swaps {
		holders := r.holdersOf(swap)
		contradicts := func(entry charter.Region) bool {
			seated := slices.DeleteFunc(slices.Clone(holders), func(id charter.NodeID) bool { return entry.Node(id) == nil })
			return entry.Machine(holders[len(holders)-1]) == nil || len(seated) > 1
		}
		if r.home().Node(swap.dead) != nil && !slices.ContainsFunc(r.entries[swap.heard:heard+1], contradicts) {
			r.Fatalf("node %d was swapped out, and serves again", swap.dead)
		}
	}
}

// holdersOf returns the machines that have had a swap's seat, in turn.
func (r *refit) holdersOf(swap madeSwap) []charter.NodeID {
	holders := []charter.NodeID{swap.dead, swap.spare}
	at := slices.Index(r.swaps, swap)
	for _, earlier := range slices.Backward(r.swaps[:at]) {
		if earlier.spare == holders[0] {
			holders = slices.Insert(holders, 0, earlier.dead)
		}
	}
	for _, later := range r.swaps[at+1:] {
		if later.dead == holders[len(holders)-1] {
			holders = append(holders, later.spare)
		}
	}
	return holders
}

func (r *refit) end() {
	r.announceAll()
	r.sign()
	for _, t := range r.trades {
		if r.pay(t); t.sure == 0 {
			r.Error("a member cannot pay abroad")
		}
	}
	r.Settle()
	for _, late := range r.cargo {
		late.to.Unload([][]byte{late.raw})
	}
	r.Settle()
	r.checkWhoServes()
	r.attack()
	r.checkAnyOrder()
	for _, t := range r.trades {
		if got := t.payee.Balance(); got&^t.paid != 0 || got&t.sure != t.sure || t.payer.Balance() != tradersFunds-got {
			r.Errorf("of the payments %b, %b had to come and %b did, and their payer has lost %b", t.paid, t.sure, got, tradersFunds-t.payer.Balance())
		}
	}
	r.checkBooks()
}

// checkAnyOrder demands one charter of the amendments and swaps, however they come.
func (r *refit) checkAnyOrder() {
	c, papers := r.Founding, slices.Clone(r.papers)
	r.dice.Shuffle(len(papers), func(i, j int) { papers[i], papers[j] = papers[j], papers[i] })
	for was := (*charter.Charter)(nil); was != c; {
		was = c
		papers = slices.DeleteFunc(papers, func(raw []byte) bool {
			apply := c.Amend
			if charter.IsSwap(raw) {
				apply = c.Swap
			}
			next, err := apply(raw)
			if err == nil {
				c = next
			}
			return err == nil
		})
	}
	for _, region := range r.Ledgers {
		if held := region.Charter(); held.Hash() != r.Charter.Hash() || c.Hash() != held.Hash() || !sameNodes(held.Region(1), c.Region(1)) {
			r.Errorf("region %d has the nodes %+v, and the same papers in another order give %+v", region.ID, held.Region(1), c.Region(1))
		}
	}
}

func (r *refit) checkBooks() {
	var notices [][]byte
	for _, region := range r.Ledgers {
		notices = append(notices, region.Notices()...)
		if halts, found := region.View.Halts(), r.deep(region); len(halts)+len(found) > 0 {
			r.Errorf("region %d has the halts %v, and its deep audit finds %v", region.ID, halts, found)
		}
		for _, peer := range region.View.Peers() {
			if peer.PendingCount != 0 {
				r.Errorf("region %d has %d exports to region %d pending", region.ID, peer.PendingCount, peer.Region)
			}
		}
	}
	if report := audit.Statements(r.Charter, notices); !report.Settled || report.Difference != 0 || len(report.Findings) > 0 {
		r.Errorf("the audit says %+v", report)
	}
}
