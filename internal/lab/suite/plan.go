package main

import (
	"slices"
	"strings"
)

// A rule says how to run a package's tests. A package with two rules is run under each.
type rule struct {
	pkg   string // its directory in the module
	race  bool
	cores int // for each shard
	each  int // the most tests in one shard; zero for no limit
	// background is for tests that only compute, and read no real clock. They get no cores of their own. They
	// run on all at idle priority, so the kernel gives them only the time in which the other shards wait.
	background bool

	only     string            // a pattern that picks some of the tests
	subtests map[string]string // for a test too long for one shard, a glob with a file named after each subtest
	flags    []string          // for the test binary
}

// plan lists the packages that take long, in the order in which they start: long shards first, so that
// short ones fill the gaps at the end. journal/test-shards.md has the measurements behind the numbers.
var plan = []rule{
	{pkg: "internal/lab/sim", background: true, flags: []string{"-fresh=384"}},
	{pkg: "internal/lab/adversary", background: true},
	{pkg: "internal/lab/links", background: true},
	{pkg: "internal/lab/losses", background: true},
	{pkg: "internal/lab/payrolls", background: true},
	{pkg: "internal/web", cores: 4, each: 26},
	{pkg: "internal/consensus", race: true, cores: 2, each: 40},
	// An upgrade or a storm loads fifteen nodes, which three cores of a slow host cannot carry.
	{pkg: "internal/lab/drill", cores: 8, each: 6, flags: []string{"-test.parallel=3"}},
	{pkg: "internal/api", race: true, cores: 4, each: 55},
	// Each of these starts several regions. Four at once have too little to spare: on a slow host, their handshakes time out and begin again.
	{pkg: "internal/courier", race: true, cores: 4, each: 36, flags: []string{"-test.parallel=2"}},
	// Likewise, four regions on less than two cores never end their elections.
	{pkg: "internal/node", race: true, cores: 4, each: 40, flags: []string{"-test.parallel=2"}},
	{pkg: "internal/store", cores: 2},
	{pkg: "internal/ledger", cores: 2},
	{pkg: "internal/lab/mutants", cores: 2},
	{pkg: "internal/cli", cores: 5, each: 30, flags: []string{"-test.parallel=3"}, subtests: map[string]string{"TestScripts": "testdata/scripts/*.txtar"}},
	{pkg: "internal/localnet", race: true, cores: 3},
	{pkg: "internal/migrate", cores: 4},
	{pkg: "internal/audit", cores: 2},
	{pkg: "internal/httpd", race: true, cores: 2},
	// The detector changes what a program allocates, and some of these tests weigh that.
	{pkg: "internal/httpd", cores: 2},
	{pkg: "internal/httpd/door", race: true, cores: 2},
	// Its model has one goroutine, and is not built under the detector.
	{pkg: "internal/httpd/door", cores: 2},
	// The detector turns on Pebble's own checks, which make the fault tests 20 times slower.
	{pkg: "internal/store", race: true, cores: 2, only: "Beside|Watch|Instant"},
}

// concurrent names the packages, with all below them, whose goroutines share memory. The rest are
// pure, or spend their time in child processes, and the race detector would only slow them down.
var concurrent = []string{"client", "api", "courier", "node", "replica", "consensus", "localnet", "httpd", "fair", "schedule"}

// usualRule is for a package that the plan does not list. Four cores are enough for a region under the race detector.
func usualRule(pkg string) rule {
	isConcurrent := func(name string) bool { return slices.Contains(concurrent, name) }
	return rule{pkg: pkg, race: slices.ContainsFunc(strings.Split(pkg, "/"), isConcurrent), cores: 4}
}

// rulesFor returns the rules of these packages, in the order in which they start.
// Those that the plan does not list go first, since nobody knows how long they take.
func rulesFor(plan []rule, packages []string) (rules []rule) {
	for _, pkg := range packages {
		if !slices.ContainsFunc(plan, func(r rule) bool { return r.pkg == pkg }) {
			rules = append(rules, usualRule(pkg))
		}
	}
	for _, r := range plan {
		if slices.Contains(packages, r.pkg) {
			rules = append(rules, r)
		}
	}
	return rules
}

// String is the rule's package as go test takes it.
func (r rule) String() string {
	if r.race {
		return "./" + r.pkg + " -race"
	}
	return "./" + r.pkg
}
