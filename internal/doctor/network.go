package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
)

// patience is long for a region's own network, where a round trip should take 20 ms.
const patience = 3 * time.Second

// OwnPorts checks that a node can listen, or if it is answering, that it does. An idle spare answers only at its peer port.
func OwnPorts(listen home.Addresses, answering, answeringAsSpare bool) (found []Finding) {
	for _, address := range []string{listen.API, listen.Peer, listen.Link} {
		listener, err := net.Listen("tcp", address)
		switch inUse := errors.Is(err, syscall.EADDRINUSE); {
		case err == nil:
			listener.Close()
		case inUse && answeringAsSpare && address == listen.Peer:
		case inUse && !answering:
			found = append(found, ports.is(Fault, "%s is taken, and this node does not answer", address).then("See with `ss -ltnp` what has it, and stop that."))
		case !inUse:
			found = append(found, ports.is(Fault, "the node could not listen: %v", err).then(`Give this machine that address. Behind a router, set "listen" in config.json.`))
		}
	}
	switch {
	case found != nil:
		return found
	case answering:
		return []Finding{ports.is(OK, "this node answers at %s", listen.API)}
	case answeringAsSpare:
		return []Finding{ports.is(OK, "this spare answers at %s, and its other two ports are free", listen.Peer)}
	}
	return []Finding{ports.is(Warning, "its three ports are free, so this node is not running").then("Once it has joined, run `systemctl start islandline`.")}
}

// Loopback finds a node that listens where no other machine can reach it. The region is nil if the node has not joined.
func Loopback(ctx context.Context, listen, public home.Addresses, region *charter.Region) (found []Finding) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, port := range [][2]string{{listen.API, public.API}, {listen.Peer, public.Peer}, {listen.Link, public.Link}} {
		if !isLoopback(ctx, port[0]) {
			continue
		}
		host, _, _ := net.SplitHostPort(port[0])
		finding := ports.is(Warning, "the node listens at %s, which here is loopback, so no other machine can reach it but through a proxy", host).
			then(`Correct that name in /etc/hosts, or set "listen" in config.json.`)
		if region != nil && port[0] == port[1] {
			finding.Verdict = Fault
		}
		found = append(found, finding)
	}
	if found == nil || region != nil && !slices.ContainsFunc(region.Nodes, func(node charter.Node) bool { return !isLoopback(ctx, node.Peer) }) {
		return nil // A rehearsal has the whole region on one machine.
	}
	return slices.Compact(found)
}

// isLoopback resolves an address as a node on this machine would.
func isLoopback(ctx context.Context, address string) bool {
	host, _, _ := net.SplitHostPort(address)
	found, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	if i := slices.IndexFunc(found, func(ip net.IP) bool { return ip.To4() != nil }); i >= 0 {
		return found[i].IsLoopback() // A listener takes the first of IPv4.
	}
	return len(found) > 0 && found[0].IsLoopback()
}

// Reach dials some ports of each of a region's nodes, but for this machine's own.
func Reach(ctx context.Context, region *charter.Region, own charter.NodeID, addressesOf func(charter.Node) []string) []Finding {
	others := slices.DeleteFunc(slices.Clone(region.Nodes), func(node charter.Node) bool { return node.ID == own })
	found := eachAtOnce(others, func(node charter.Node) Finding {
		var shut []string
		for _, address := range addressesOf(node) {
			conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", address)
			if err != nil {
				shut = append(shut, err.Error())
			} else {
				conn.Close()
			}
		}
		if shut == nil {
			return Finding{}
		}
		return ports.is(Fault, "node %d is out of reach: %s", node.ID, strings.Join(shut, "; ")).then("Start that node, or open those ports in the firewalls between.")
	})
	if len(found) == 0 {
		return []Finding{ports.is(OK, "all the nodes of %s are in reach", region.Name)}
	}
	return found
}

// Resolver asks one DNS server, or if none is named, this machine's.
func Resolver(server string) *net.Resolver {
	if server == "" {
		return net.DefaultResolver
	}
	if _, _, err := net.SplitHostPort(server); err != nil {
		server = net.JoinHostPort(server, "53")
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server)
	}}
}

// Names checks that a region's name leads to all its nodes, and each node's name and wildcard to that node.
func Names(ctx context.Context, dns *net.Resolver, region *charter.Region) []Finding {
	type name struct {
		text  string
		nodes []charter.Node
	}
	wanted := []name{{region.Hostname, region.Nodes}}
	for i, node := range region.Nodes {
		wanted = append(wanted, name{fmt.Sprintf("node%d.%s", node.ID, region.Hostname), region.Nodes[i : i+1]})
	}
	found := eachAtOnce(wanted, func(n name) Finding {
		if finding := checkName(ctx, dns, n.text, n.nodes); finding != (Finding{}) || n.text == region.Hostname {
			return finding
		}
		return checkWildcard(ctx, dns, n.text)
	})
	if len(found) == 0 {
		return []Finding{names.is(OK, "%s and each node's name lead to the charter's addresses", region.Hostname)}
	}
	return slices.Compact(found)
}

// unresolved tells a name that is missing from a server that is down.
func unresolved(err error, missing Finding) Finding {
	if failed, ok := errors.AsType[*net.DNSError](err); ok && failed.IsNotFound {
		return missing
	}
	return names.is(Fault, "the DNS server fails or does not answer, so the names were not checked").then("Start it, or name the one that phones use with --dns.")
}

func checkName(ctx context.Context, dns *net.Resolver, name string, nodes []charter.Node) Finding {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var want []string
	for _, node := range nodes {
		host, _, _ := net.SplitHostPort(node.API)
		addresses, err := dns.LookupHost(ctx, host)
		if err != nil {
			return unresolved(err, names.is(Fault, "%s, the charter's address of node %d, is not found", host, node.ID).then("Add it to the DNS."))
		}
		want = append(want, addresses...)
	}
	slices.Sort(want)
	want = slices.Compact(want)
	next := fmt.Sprintf("In the village's DNS, point it at %s.", strings.Join(want, " "))
	got, err := dns.LookupHost(ctx, name+".") // With the dot, no search domain is tried.
	if slices.Sort(got); err != nil {
		return unresolved(err, names.is(Fault, "%s is not found, so phones cannot use it", name).then(next))
	} else if !slices.Equal(slices.Compact(got), want) {
		return names.is(Warning, "%s leads to %s, which is right only if a proxy or a router stands there", name, strings.Join(slices.Compact(got), " ")).then(next)
	}
	if _, err := hostsOnly.LookupHost(ctx, name+"."); err == nil {
		return names.is(Warning, "%s is in this machine's hosts file, so the DNS was not asked for it", name).then("Run this on a machine whose hosts file lacks it.")
	}
	return Finding{}
}

// checkWildcard asks for a name beneath a node's, as a wallet does when it hedges.
func checkWildcard(ctx context.Context, dns *net.Resolver, name string) Finding {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	want, err := dns.LookupHost(ctx, name+".")
	if err != nil {
		return unresolved(err, names.is(Fault, "%s is found only at times", name).then("Give all the village's DNS servers the same names."))
	}
	got, _ := dns.LookupHost(ctx, "tried-0."+name+".") // An error leaves it empty.
	if slices.Sort(want); slices.Equal(slices.Sorted(slices.Values(got)), want) {
		return Finding{}
	}
	return names.is(Warning, "*.%s does not lead to that node, so members may wait for seconds when others fail", name).
		then(fmt.Sprintf("In the village's DNS, point that wildcard at %s.", strings.Join(want, " ")))
}

// hostsOnly finds just the names for which any resolver here would ask no server.
var hostsOnly = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }}

// eachAtOnce returns the findings that say anything, in order.
func eachAtOnce[T any](things []T, check func(T) Finding) []Finding {
	found := make([]Finding, len(things))
	var checking sync.WaitGroup
	for i, thing := range things {
		checking.Go(func() { found[i] = check(thing) })
	}
	checking.Wait()
	return slices.DeleteFunc(found, func(f Finding) bool { return f == Finding{} })
}

// Links checks that the kernel suits a satellite's link.
func Links(noBBR error) Finding {
	if noBBR != nil {
		return ports.is(Warning, "%v, so a lossy link to another region would be slow", noBBR).then(nextStep("no_bbr"))
	}
	return ports.is(OK, "links can use BBR")
}
