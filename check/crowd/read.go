package crowd

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func (c *Crowd) path(member Member) string {
	return "/v1/accounts/" + c.network.Charter().FormatAddress(member.Address)
}

// read asks one machine about an account, and records what fill makes of the reply.
func (v *Visit) read(member Member, m *rig.Machine, path string, fill func(rig.Reply, *record.Read) bool) *record.Read {
	reply := m.Ask(Patience, rig.Request{Path: v.path(member) + path, As: member.Secret, HTTP1: v.IntN(2) == 0})
	r := &record.Read{Call: reply.Call, Account: member.Address}
	if !fill(reply, r) {
		return new(record.Read)
	}
	record.Add(v.record, &v.record.Reads, r)
	return r
}

// ReadSummary reads a balance, or returns nil.
func (v *Visit) ReadSummary(member Member, m *rig.Machine) *client.Account {
	return v.read(member, m, "", func(reply rig.Reply, r *record.Read) bool { return reply.Into(&r.Summary) }).Summary
}

// ReadExport reads an export's state, or returns nil.
func (v *Visit) ReadExport(payer Member, id client.ExportID) *client.Export {
	return v.read(payer, v.AnyMachine(), "/exports/"+id.String(), func(reply rig.Reply, r *record.Read) bool { return reply.Into(&r.Export) }).Export
}

func (v *Visit) readNewest(member Member) []client.Line {
	return v.read(member, v.AnyMachine(), "/history?newest_first=true&limit=8", func(reply rig.Reply, r *record.Read) bool {
		var page client.HistoryPage
		ok := reply.Into(&page)
		r.Newest = page.Lines
		return ok
	}).Newest
}

func (v *Visit) lookUp(member Member, id order.ID) {
	v.read(member, v.AnyMachine(), "/orders/"+id.String(), func(reply rig.Reply, r *record.Read) bool {
		r.Lookup = &record.Lookup{ID: id}
		return reply.Into(&r.Lookup.Receipt) || reply.Code() == client.CodeNotFound
	})
}

// Probe asks each of a region's machines for a balance about once a second, until it is stopped.
// Members go to another node if one does not answer, so only this shows a node that answers nobody.
func (c *Crowd) Probe(region func() *rig.Region) (stop func()) {
	stopped := make(chan struct{})
	var running sync.WaitGroup
	var busy sync.Map // the machines that are being asked
	member := c.Towns[region().ID].Rich[2]
	running.Go(func() {
		for ; !closed(stopped); time.Sleep(time.Second) {
			for _, m := range region().Machines() {
				if _, asked := busy.LoadOrStore(m, true); asked {
					continue
				}
				running.Go(func() {
					defer busy.Delete(m)
					reply := m.Ask(Patience, rig.Request{Path: c.path(member), As: member.Secret})
					record.Add(c.record, &c.record.Probes, &record.Probe{Call: reply.Call, Answered: reply.Problem == nil, Ready: m.Ready()})
				})
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		running.Wait()
	})
}

// Follow keeps feeds open on a few of a region's accounts, until EndFeeds or a restore.
func (c *Crowd) Follow(r *rig.Region) {
	t := c.Towns[r.ID]
	for _, member := range []Member{t.Rich[0], t.Rich[1], t.Rich[30], t.Poor[0], t.Travellers[0]} {
		feed := &record.Feed{Ledger: r.Ledger, Account: member.Address}
		record.Add(c.record, &c.record.Feeds, feed)
		v := c.Visit(r)
		c.feeds.Go(func() {
			var quiet int // connections that were open at the end, and brought nothing
			for tries := 0; c.network.Region(r.ID) == r && tries < 30 && quiet < 1; time.Sleep(50 * time.Millisecond) {
				ending, before := closed(c.ended), len(feed.Lines)
				if opened := v.listen(member, feed); ending {
					if tries++; opened && len(feed.Lines) == before {
						quiet++
					}
				}
			}
			feed.Drained = quiet > 0
		})
	}
}

func closed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// EndFeeds lets each feed bring what is left, and ends it.
func (c *Crowd) EndFeeds() {
	if !closed(c.ended) {
		close(c.ended)
	}
	c.feeds.Wait()
}

// listen reads one connection of a feed, until a second of silence or for a few seconds in all.
func (v *Visit) listen(member Member, feed *record.Feed) (opened bool) {
	var after client.Cursor
	if len(feed.Lines) > 0 {
		after = feed.Lines[len(feed.Lines)-1].Cursor()
	}
	stay := 10 * time.Second
	if closed(v.ended) {
		stay = time.Second
	}
	ctx, hangUp := context.WithTimeout(context.Background(), stay)
	defer hangUp()
	silence := time.AfterFunc(time.Second, hangUp)
	defer silence.Stop()
	path := fmt.Sprintf("%s/feed?after=%d&history=%s", v.path(member), after.Seq, after.History)
	response, err := v.AnyMachine().Open(ctx, rig.Request{Path: path, As: member.Secret})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	if response.StatusCode != 200 {
		return false
	}
	feed.Connections++
	for lines := bufio.NewScanner(response.Body); lines.Scan() && !(stay > time.Second && closed(v.ended)); silence.Reset(time.Second) {
		var line client.Line
		if data, ok := strings.CutPrefix(lines.Text(), "data:"); ok && json.Unmarshal([]byte(data), &line) == nil {
			feed.Lines, feed.Times = append(feed.Lines, line), append(feed.Times, v.record.Now())
		}
	}
	return true
}

// RetryTheDecided makes the poor rich, and then sends a sample of the decided orders again.
func (c *Crowd) RetryTheDecided(r *rig.Region) {
	v := c.Visit(r)
	var gifts order.PayMany
	for _, member := range v.Town.Poor {
		gifts.Shares = append(gifts.Shares, order.Share{To: member.Address.Account, Amount: richStart})
	}
	v.Must(v.SignAs(v.Town.Treasury.Address, order.NewID(), 0, gifts, v.Town.Officers...))
	c.mu.Lock()
	again := slices.DeleteFunc(slices.Clone(c.decided), func(s *Sent) bool { return s.Region != r.ID || s.Size() > 1000 || !v.onlyKey(s) })
	c.mu.Unlock()
	v.Shuffle(len(again), func(a, b int) { again[a], again[b] = again[b], again[a] })
	for batch := range slices.Chunk(again[:min(len(again), 10000)], 250) {
		v.Batch(batch, v.AnyMachine(), Patience)
	}
}

// In a large town, only the first accounts are read from every node.
const comparedAccounts = 1000

// ReadBooks reads every account of a region, from each of some machines, once nothing moves.
func (c *Crowd) ReadBooks(r *rig.Region, machines []*rig.Machine) {
	v := c.Visit(r)
	members := append(slices.Clone(v.Town.all), v.Town.Treasury)
	for id, t := range c.Towns {
		for _, owner := range slices.Concat(t.Travellers, t.Wards, t.loners) {
			if id != r.ID {
				rig.Within(time.Minute, func() bool {
					purse, found, answered := v.purse(owner, machines[0])
					if found {
						members = append(members, purse)
					}
					return answered
				})
			}
		}
	}
	members = append(members, v.retiredPurses(members)...)
	var mu sync.Mutex
	var accounts []*record.Account
	rig.Each(slices.Collect(slices.Chunk(members, len(members)/8+1)), func(some []Member) {
		v := c.Visit(r)
		for _, member := range some {
			asked := machines
			if member.Address.Account > comparedAccounts && len(members) > comparedAccounts {
				asked = []*rig.Machine{Pick(v.Rand, machines)}
			}
			if account := v.readAccount(member, asked); account != nil {
				mu.Lock()
				accounts = append(accounts, account)
				mu.Unlock()
			}
		}
	})
	ledger := c.record.Ledgers[r.Ledger]
	ledger.Accounts = accounts
	rig.Within(time.Minute, func() (ok bool) {
		ledger.Status, ok = machines[0].Status()
		return ok
	})
}

// retiredPurses returns those that members have found here, and that are not among some others. Only the switch to level 2 leaves any.
func (v *Visit) retiredPurses(current []Member) (purses []Member) {
	for purse := range v.Town.visitors.Range {
		if v.record.Switched != 0 && !slices.Contains(current, purse.(Member)) {
			purses = append(purses, purse.(Member))
		}
	}
	return purses
}

// readAccount returns nil for an account that the ledger does not have.
func (v *Visit) readAccount(member Member, machines []*rig.Machine) (account *record.Account) {
	digests := map[charter.NodeID]string{}
	for _, m := range machines {
		digest := sha256.New()
		get := func(path string, into any) (exists bool) {
			var reply rig.Reply
			if !rig.Within(time.Minute, func() bool {
				reply = m.Ask(Patience, rig.Request{Path: v.path(member) + path, As: member.Secret})
				return reply.Into(into) || reply.Code() == client.CodeForbidden
			}) {
				v.record.Expect(promise.Heals, false, "%s answered no read for a minute after the last fault: %v", m.Name, reply.Problem.Detail)
				rig.Fail("the books cannot be read")
			}
			if reply.Problem == nil {
				digest.Write(reply.Body)
			}
			return reply.Problem == nil
		}
		copy := &record.Account{Address: member.Address, Digests: digests}
		for more := get("", &copy.Summary); more; {
			var page client.HistoryPage
			var after client.Cursor
			if len(copy.Lines) > 0 {
				after = copy.Lines[len(copy.Lines)-1].Cursor()
			}
			get(fmt.Sprintf("/history?limit=%d&after=%d&history=%s", client.MaxPage, after.Seq, after.History), &page)
			copy.Lines, more = append(copy.Lines, page.Lines...), page.More
		}
		digests[m.Node] = fmt.Sprintf("%d lines, %.4x", len(copy.Lines), digest.Sum(nil))
		if account == nil && copy.Summary.Address != "" {
			account = copy
		}
	}
	// One refund in each account is asked for its proof.
	if account != nil && v.network.Region(v.Region.ID) == v.Region {
		for _, line := range slices.Backward(account.Lines) {
			if line.Kind == client.KindReturned {
				v.proof(member, *line.Export, true)
				break
			}
		}
	}
	return account
}
