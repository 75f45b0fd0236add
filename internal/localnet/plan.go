package localnet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Domain is the domain of every local network's hostnames. Certificates also
// cover localhost and each node's own host.
const Domain = "islandline.test"

// A Plan describes a network to lay out.
type Plan struct {
	Dir     string
	Name    string
	Regions []RegionPlan // numbered from 1
	// BasePort starts a run of 16 ports for each region. Zero takes free ports.
	BasePort int
	// Proxied passes all traffic between nodes through the process that starts
	// them, so that it can be cut.
	Proxied bool
	// LinksOnly leaves out the traffic within regions, which then cannot be cut. For forty
	// regions that takes half of the 20,000 files that a process may open.
	LinksOnly bool
	// SlowSyncs passes every sync through that process too, so that they can be delayed.
	SlowSyncs bool
	// Sticks gives each node a second device for its mark. It is a directory of the home,
	// or one under the absolute path StickRoot.
	Sticks    bool
	StickRoot string
	// StickSync, if set, gives them too, and their syncs take so much longer.
	StickSync time.Duration
	Rehearsal bool
	// DrawsNumbers has regions draw their accounts' numbers, as real ones do. Otherwise they count from 1.
	DrawsNumbers bool
	// Followers has the charter name a backup follower for each region, which is awaited until [Region.StartFollower].
	// The nodes of a region that was founded without one are told to raise no alarm for that.
	Followers bool
	// Spares gives each node a second set of ports, so that it can be replaced.
	Spares bool
	// Level, if set, founds the network as a program of that level would, so that one can run it.
	Level charter.Level
	// InflowCap is the charter's. The default holds nothing back.
	InflowCap charter.Amount
	// TreasuryLimit is the charter's. By default one treasurer may spend everything.
	TreasuryLimit charter.Amount
	// MaxOutageSeconds is the charter's.
	MaxOutageSeconds uint32
	// Tune has the last word on each node's config. Nodes are numbered from 1.
	Tune func(region string, node int, config *home.Config)
}

// A RegionPlan describes one region.
type RegionPlan struct {
	Name string // default: an island's
	// An Absent region is in the charter and never runs. Its secrets are there
	// for a caller who wants to speak in its name.
	Absent bool
	// Hosts are five machines to copy the homes to. The default is this one.
	Hosts []string
}

// Regions returns the plans of so many ordinary regions.
func Regions(count int) []RegionPlan { return make([]RegionPlan, count) }

var islands = []string{
	"skerry", "holm", "voe", "ayre", "brae", "calf", "dale", "eid", "firth", "garth",
	"hamar", "isbister", "jura", "kame", "lunna", "mousa", "ness", "oxna", "papa", "quoy",
	"rona", "sand", "taing", "unst", "vaila", "wick", "yell", "aith", "burra", "cava",
	"dunna", "egil", "fara", "geo", "hoy", "inga", "kirk", "linga", "muckle", "noss",
}

func islandName(i int) string {
	if i < len(islands) {
		return islands[i]
	}
	return "isle" + strconv.Itoa(i+1)
}

// Create makes a network's keys, charter and homes, and founds its regions. It
// plays every part in the founding ceremony, so it is no way to found a real one.
func Create(plan Plan) (*Network, error) {
	if entries, _ := os.ReadDir(plan.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty", plan.Dir)
	}
	l := &layout{Plan: plan}
	n, err := l.create()
	if err != nil {
		for _, claim := range l.claims {
			claim.Close()
		}
		return nil, fmt.Errorf("laying out a network in %s: %w", plan.Dir, err)
	}
	n.closers = l.claims
	return n, nil
}

// foundingsAtOnce bounds memory: each founding opens a store, which takes some 20 MB.
const foundingsAtOnce = 40

// A layout is a network being created.
type layout struct {
	Plan
	charter   charter.Charter
	authority *home.Authority
	homes     []*home.Home
	settings  settings
	claims    []io.Closer
}

func (l *layout) create() (*Network, error) {
	l.settings.Proxied, l.settings.LinksOnly = l.Proxied, l.LinksOnly
	l.settings.SlowSyncs = l.SlowSyncs || l.StickSync > 0
	l.settings.StickSync = l.StickSync
	l.charter = charter.Charter{
		Network:  charter.NewNetworkID(),
		Name:     cmp.Or(l.Name, "Kestrel Sound Cooperative"),
		Currency: charter.Currency{Code: "KSD", Decimals: 2},

		NumberedInOrder:  charter.MaxAccounts,
		MaxOutageSeconds: l.MaxOutageSeconds,
	}
	if l.DrawsNumbers {
		l.charter.NumberedInOrder = 0
	}
	if l.Level != charter.Level1 {
		l.charter.Level = cmp.Or(l.Level, charter.NewestLevel)
		l.charter.InflowCap = cmp.Or(l.InflowCap, charter.MaxAmount)
		l.charter.TreasuryLimit = l.TreasuryLimit
	}
	hosts := []string{"localhost", "127.0.0.1"}
	for _, region := range l.Regions {
		hosts = append(hosts, region.Hosts...)
	}
	var err error
	if l.authority, err = home.CreateAuthority(home.Safe{Dir: l.Dir}, l.charter.Name, Domain, hosts...); err != nil {
		return nil, err
	}
	l.charter.Authority = string(l.authority.PEM)
	for i, region := range l.Regions {
		region.Name = cmp.Or(region.Name, islandName(i))
		if err := l.addRegion(charter.RegionID(i+1), region); err != nil {
			return nil, err
		}
	}
	papers, err := l.signCharter()
	if err != nil {
		return nil, err
	}
	var founding errgroup.Group
	founding.SetLimit(foundingsAtOnce)
	for _, h := range l.homes {
		founding.Go(func() error { return l.found(h, papers) })
	}
	if err := founding.Wait(); err != nil {
		return nil, err
	}
	if err := backup.CreateKey(filepath.Join(l.Dir, backup.KeyFile), filepath.Join(l.Dir, backup.RecipientsFile), nil); err != nil {
		return nil, err
	}
	// Written last, so that a layout cut short is never taken for a whole one.
	text, _ := json.Marshal(l.settings)
	if err := durable.WriteFile(filepath.Join(l.Dir, settingsFile), text, 0o644); err != nil {
		return nil, err
	}
	n, err := Open(l.Dir)
	if err == nil && l.Spares {
		err = l.claimSpares(n)
	}
	return n, err
}

func (l *layout) claimSpares(n *Network) error {
	for _, region := range n.Regions {
		port, claim, err := ClaimPorts()
		if err != nil {
			return err
		}
		l.claims = append(l.claims, claim)
		for i, node := range region.Nodes {
			node.spare = addresses("127.0.0.1", port+i*portsPerNode)
		}
	}
	return nil
}

func (l *layout) addRegion(id charter.RegionID, plan RegionPlan) error {
	if plan.Hosts != nil && len(plan.Hosts) != charter.RegionSize {
		return fmt.Errorf("%s has %d hosts and needs %d", plan.Name, len(plan.Hosts), charter.RegionSize)
	}
	if plan.Absent {
		l.settings.Absent = append(l.settings.Absent, plan.Name)
	}
	officers, err := l.newSecrets(officerNames(plan.Name)...)
	if err != nil {
		return err
	}
	keys := publicKeys(officers)
	region := charter.Region{
		ID: id, Name: plan.Name, Hostname: plan.Name + "." + Domain,
		Registrars: keys[:2], Treasurers: keys[2:3], Operators: keys[3:],
	}
	if l.Followers {
		if region.Follower, err = makeFollowersKey(followerDir(l.Dir, plan.Name)); err != nil {
			return err
		}
	}
	port, err := l.firstPort(id, plan)
	if err != nil {
		return err
	}
	for i := range charter.RegionSize {
		config := l.config(plan, i, port+i*portsPerNode)
		h, err := home.Create(homeDir(l.Dir, plan.Name, config.Node), config)
		if err != nil {
			return err
		}
		card, err := h.Card()
		if err != nil {
			return err
		}
		l.homes, region.Nodes = append(l.homes, h), append(region.Nodes, card.Node)
	}
	l.charter.Regions = append(l.charter.Regions, region)
	return nil
}

func (l *layout) firstPort(id charter.RegionID, plan RegionPlan) (int, error) {
	if l.BasePort != 0 || plan.Hosts != nil || plan.Absent {
		return cmp.Or(l.BasePort, 7400) + int(id-1)*portsPerRegion, nil
	}
	port, claim, err := ClaimPorts()
	if err == nil {
		l.claims = append(l.claims, claim)
	}
	return port, err
}

func (l *layout) config(plan RegionPlan, i, port int) home.Config {
	config := home.Config{
		Region: plan.Name, Node: charter.NodeID(i + 1), Public: addresses("127.0.0.1", port), Rehearsal: l.Rehearsal,
		RunDir: runDir(l.charter.Network, plan.Name, charter.NodeID(i+1)),
	}
	switch {
	case plan.Absent:
		config.Public = home.Addresses{API: nowhere, Peer: nowhere, Link: nowhere}
	case plan.Hosts != nil:
		config.Public, config.Listen = addresses(plan.Hosts[i], port), addresses("", port)
	}
	if l.Sticks || l.StickSync > 0 {
		config.MarkDir = stickDir
		if l.StickRoot != "" {
			config.MarkDir = filepath.Join(homeDir(l.StickRoot, plan.Name, config.Node), stickDir)
		}
		config.Rehearsal = true
	}
	if l.Tune != nil {
		l.Tune(plan.Name, i+1, &config)
	}
	return config
}

const stickDir = "stick"

// nowhere refuses every connection at once.
const nowhere = "127.0.0.1:1"

func (l *layout) signCharter() (*home.Papers, error) {
	trustees, err := l.newSecrets(trusteeNames...)
	if err != nil {
		return nil, err
	}
	l.charter.Trustees = charter.Trustees{Keys: publicKeys(trustees), Quorum: 2}
	signed, err := charter.Sign(l.charter.Draft(), trustees...)
	if err != nil {
		return nil, err
	}
	papers, err := home.OpenPapers(signed)
	if err != nil {
		return nil, err
	}
	return papers, papers.Write(filepath.Join(l.Dir, charterFile))
}

func (l *layout) found(h *home.Home, papers *home.Papers) error {
	if slices.Contains(l.settings.Absent, h.Config.Region) {
		return nil
	}
	if err := join(h, papers, l.authority); err != nil {
		return err
	}
	return h.Found()
}

func join(h *home.Home, papers *home.Papers, authority *home.Authority) error {
	card, err := h.Card()
	if err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(h.Config.Public.API)
	certificate, err := authority.Certify(card, "localhost", host)
	if err != nil {
		return err
	}
	return h.Join(papers, certificate)
}

func (l *layout) newSecrets(names ...string) (secrets []*charter.Secret, err error) {
	for _, name := range names {
		secret := charter.NewSecret()
		secrets = append(secrets, secret)
		err = errors.Join(err, home.KeyFile{Secret: secret}.Create(keyFile(l.Dir, name)))
	}
	return secrets, err
}

func publicKeys(secrets []*charter.Secret) (keys []charter.Key) {
	for _, secret := range secrets {
		keys = append(keys, secret.Key())
	}
	return keys
}
