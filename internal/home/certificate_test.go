package home_test

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

const day = 24 * time.Hour

// A certified is a running region, and the home that has node 1's certificate.
type certified struct {
	*nodetest.Region
	t         *testing.T
	home      *home.Home
	authority *home.Authority
}

// newCertified seals node 1's renewals to the given peers alone.
func newCertified(t *testing.T, peers ...charter.NodeID) certified {
	c := certified{Region: nodetest.Found(t, nodetest.Network(t, 1), 1), t: t}
	c.home = must(home.Create(t.TempDir(), home.Config{Region: "r1", Node: 1}))
	c.authority = must(home.CreateAuthority(t.TempDir(), "Test", "coop.internal"))
	c.install(peers...)
	return c
}

func (c certified) install(peers ...charter.NodeID) {
	nodes := slices.Clone(c.Network.Charter.Region(1).Nodes)
	nodes = slices.DeleteFunc(nodes, func(peer charter.Node) bool { return !slices.Contains(peers, peer.ID) })
	if err := os.WriteFile(c.home.CertificateFile(), must(c.authority.Certify(must(c.home.Card()), nodes)), 0o600); err != nil {
		c.t.Fatal(err)
	}
}

// trusted judges as a browser does, which knows the authority and nothing of the charter.
func (c certified) trusted(leaf *x509.Certificate, after time.Duration) bool {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(c.authority.PEM)
	_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: "r1.coop.internal", CurrentTime: time.Now().Add(after)})
	return err == nil
}

// homeTrusted reports whether any certificate that can be read in the home is trusted then.
func (c certified) homeTrusted(after time.Duration) bool {
	for _, path := range must(filepath.Glob(filepath.Join(c.home.Dir, "api.*"))) {
		for block, rest := pem.Decode(must(os.ReadFile(path))); block != nil; block, rest = pem.Decode(rest) {
			if leaf, err := x509.ParseCertificate(block.Bytes); err == nil && c.trusted(leaf, after) {
				return true
			}
		}
	}
	return false
}

func (c certified) setTime(after time.Duration) {
	for _, n := range c.Nodes {
		n.SkewClock(after)
	}
	then := charter.TimeOf(time.Now().Add(after - time.Hour))
	for _, n := range c.Nodes {
		nodetest.Eventually(c.t, "the region's time to follow", func(context.Context) bool { return n.Now() > then })
	}
}

// keepRenewed does what a running node does, until the home shows that it holds.
func (c certified) keepRenewed(what string, holds func(*home.Certificate) bool) {
	ctx, stop := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	certificate := must(c.home.Certificate())
	running.Go(func() { certificate.KeepRenewed(ctx, c.Nodes[1], slog.Default()) })
	nodetest.Eventually(c.t, what, func(context.Context) bool { return holds(must(c.home.Certificate())) })
}

func (c certified) awaitRenewal(after time.Duration) {
	c.keepRenewed("a renewal", func(saved *home.Certificate) bool { return c.trusted(saved.Current().Leaf, after+20*day) })
}

func TestABrowserDoesNotTrustANodesCertificateAMonthAfterItsTheft(t *testing.T) {
	c := newCertified(t, 2, 3, 4, 5)
	if !c.homeTrusted(27*day) || c.homeTrusted(29*day) {
		t.Fatal("a new home is not trusted for just four weeks")
	}
	c.setTime(100 * day)
	c.awaitRenewal(100 * day)
	if c.homeTrusted(129 * day) {
		t.Fatal("a renewal is trusted for over four weeks")
	}

	// The successor never comes, so the stolen machine still votes, and its peers still answer it.
	entry := *c.Network.Charter.Region(1)
	entry.Nodes = append(slices.Clone(entry.Nodes[1:]), c.Network.NodeKeys("successor", 0).Public(6))
	entry.Nodes[4].Peer, entry.Nodes[4].Link, entry.Nodes[4].API = nodetest.FreeAddress(t), nodetest.FreeAddress(t), nodetest.FreeAddress(t)
	amendment := c.Network.Sign(c.Network.Charter.Next(charter.Amendment{Region: &entry}).Draft())
	for _, n := range c.Nodes {
		nodetest.Eventually(t, "the replacement", func(ctx context.Context) bool {
			n.Notice(ctx, amendment)
			return n.Charter().Number == 1
		})
	}
	c.setTime(130 * day)
	stolen := must(c.home.Certificate())
	for peer := range charter.NodeID(charter.RegionSize) {
		if err := stolen.Renew(t.Context(), c.Nodes[1], peer+1); err != nil {
			t.Fatal(err)
		}
	}
	if c.homeTrusted(130 * day) {
		t.Error("a browser trusts the stolen machine")
	}
}

func TestRenewalsOutlastEveryPeerThatTheyWereSealedTo(t *testing.T) {
	c := newCertified(t, 2)
	onlyNode5 := &charter.Region{Nodes: []charter.Node{{ID: 5}}}
	c.keepRenewed("the others to be given them", func(saved *home.Certificate) bool { return saved.CanBeRenewed(onlyNode5) })
	c.Stop(2)
	c.setTime(770 * day)
	c.awaitRenewal(770 * day)

	c.install(3)
	if c.trusted(must(c.home.Certificate()).Current().Leaf, 29*day) {
		t.Error("an earlier renewal takes the place of a certificate that was installed since")
	}
}

func TestAPeerOpensNoRenewalsThatAreAnothersAndSealsNoneToTheirHolder(t *testing.T) {
	c := newCertified(t, 2)
	leaf := must(c.home.Certificate()).Current().Leaf.Raw
	sealed := must(node.SealRenewals(leaf, 1, *c.Network.Charter.Region(1).Node(2)))
	var own node.Renewal
	nodetest.Eventually(t, "an answer", func(ctx context.Context) bool {
		own = c.Nodes[1].AskRenewal(ctx, 2, sealed, []charter.NodeID{1, 3})
		return own.Sealed[3] != nil
	})
	if own.Sealed[1] != nil {
		t.Error("a node was given renewals that it can open")
	}
	if theirs := c.Nodes[3].AskRenewal(t.Context(), 2, sealed, []charter.NodeID{1}); theirs.Certificate != nil || theirs.Sealed[1] != nil {
		t.Error("node 3 had node 1's renewals opened")
	}
}

// A captured peer could answer with anything. Here an honest one opens another authority's renewals.
func TestANodeShowsNoRenewalButItsOwn(t *testing.T) {
	c := newCertified(t, 2)
	read := func() (leaf, block *pem.Block, renewals map[string]json.RawMessage) {
		leaf, rest := pem.Decode(must(os.ReadFile(c.home.CertificateFile())))
		block, _ = pem.Decode(rest)
		if err := json.Unmarshal(block.Bytes, &renewals); err != nil {
			t.Fatal(err)
		}
		return leaf, block, renewals
	}
	leaf, block, own := read()
	forger := c
	forger.authority = must(home.CreateAuthority(t.TempDir(), "Forger", "coop.internal"))
	forger.install(2)
	_, _, forged := read()
	own["sealed"] = forged["sealed"]
	block.Bytes = must(json.Marshal(own))
	if err := os.WriteFile(c.home.CertificateFile(), append(pem.EncodeToMemory(leaf), pem.EncodeToMemory(block)...), 0o600); err != nil {
		t.Fatal(err)
	}

	c.setTime(10 * day)
	onlyNode5 := &charter.Region{Nodes: []charter.Node{{ID: 5}}}
	c.keepRenewed("the peer's answer", func(saved *home.Certificate) bool { return saved.CanBeRenewed(onlyNode5) })
	if !c.trusted(must(c.home.Certificate()).Current().Leaf, 10*day) {
		t.Error("the node shows a forged certificate")
	}
}

func TestAMonthAfterTwoMachinesAreStolenABrowserTrustsNeither(t *testing.T) {
	if knownbug.StillFails(t, "phones-trust-two-stolen-machines", `a browser trusts the stolen machines`) {
		return
	}
	c := newCertified(t, 2, 3, 4, 5)
	// The thief runs the second machine by a clock of his own, which these stand for.
	c.setTime(100 * day)
	stolen := must(c.home.Certificate())
	nodetest.Eventually(t, "the second machine's answer", func(ctx context.Context) bool {
		return stolen.Renew(ctx, c.Nodes[1], 2) == nil && c.homeTrusted(100*day)
	})
	if c.homeTrusted(30 * day) {
		t.Error("a browser trusts the stolen machines")
	}
}
