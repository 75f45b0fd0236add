# make test is the one command that says whether a change is good.

GO ?= go

# Packages whose goroutines share memory. The rest are pure, or spend their
# time in child processes, and the race detector would only slow them down.
ALL = $(shell $(GO) list ./...)
RACE = $(shell $(GO) list ./... | grep -E '/(client|api|courier|node|consensus|localnet)(/|$$)')
PLAIN = $(filter-out $(RACE),$(ALL))

# Packages start in the order given. $(call ordered,packages,first,last) moves the named ones to either end.
named = $(foreach name,$2,$(filter %/$(name),$1))
ordered = $(call named,$1,$2) $(filter-out $(call named,$1,$2 $3),$1) $(call named,$1,$3)

# Programs that tests compare against, as command:debian-package.
TOOLS = hledger:hledger promtool:prometheus gcc:gcc chromium:chromium certutil:libnss3-tools mcopy:mtools
export PATH := $(PATH):$(CURDIR)/bin/tools

# Several packages start whole regions; more than a few at once starve each other.
TESTFLAGS ?= -p 2 -timeout 30m

# Go's cache of results cannot see what a child process reads, and many tests build
# the product in one. So no result is ever replayed, whatever TESTFLAGS says.
TEST = $(GO) test $(TESTFLAGS) -count=1

.PHONY: build test lint tools demo clean

build:
	$(GO) build -trimpath -o bin/ ./cmd/...

test: tools lint
	@# The limit on packages at once would hold for compiling too, so that is done first, on every core.
	@$(GO) list -export -deps -test $(PLAIN) >/dev/null
	@$(GO) list -export -deps -test -race $(RACE) ./internal/store >/dev/null
	@# The longest go first. Those that fill every core go last, so as not to starve real nodes.
	$(TEST) $(call ordered,$(PLAIN),web drill cli httpd mutants,sim store ledger adversary audit)
	@# The consensus tests run in simulated time and fill every core, which starves real nodes beside them.
	$(TEST) -race $(filter %/consensus,$(RACE))
	$(TEST) -race $(call ordered,$(filter-out %/consensus,$(RACE)),api courier localnet node)
	@# The detector turns on Pebble's own checks, which make the fault tests 20 times slower.
	$(TEST) -race -run 'Beside|Watch|Instant' ./internal/store

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; }
	$(GO) vet ./...
	$(GO) tool staticcheck ./...

tools:
	@.ci/install-tools $(TOOLS)

demo:
	$(GO) run ./cmd/islandline demo

clean:
	rm -rf bin

# make soak FOR=8h simulates fresh seeds on every core for that long. Then a region
# with valid keys attacks running nodes over their links, and thieves of every kind of
# key attack ledgers, each for ATTACK.
FOR ?= 10m
ATTACK ?= 5m
.PHONY: soak
soak:
	$(GO) run ./cmd/sim --for $(FOR)
	$(GO) test ./internal/courier -count=1 -timeout 0 -run SignsAnything -attack-for $(ATTACK) -attack-seed $$(date +%s)
	$(GO) test ./internal/adversary -v -count=1 -timeout 0 -run Soak -for $(ATTACK)

# make mutants plants each bug in internal/mutants/testdata, and demands that tests fail.
# Each hunt uses several cores, so only a few run at once.
.PHONY: mutants
mutants:
	$(GO) test ./internal/mutants -v -count=1 -timeout 2h -parallel $$(( ($$(nproc) + 3) / 4 )) -all

# make check holds real nodes to each promise of check/PROMISES.md, from outside, in about 30 minutes on eight cores.
# make check SCENARIOS="storm restore" plays only those.
.PHONY: check
check:
	@.ci/install-tools ip:iproute2 unshare:util-linux mkfs.ext4:e2fsprogs chromium:chromium
	GO=$(GO) check/run $(SCENARIOS)

# make bench DRILLS="steady 'flood --hot'" RUNS=1 picks from the main drills.
# Both targets end with a table; see docs/performance.md.
.PHONY: bench bench-postgres
bench: build
	@.ci/install-tools jq:jq
	@bench/drills.sh $(DRILLS)

bench-postgres: build
	@.ci/install-tools jq:jq
	@bench/compare.sh

# make fuzz EACH=10m WORKERS=8 runs every fuzzer for that long. make test replays their kept corpora.
EACH ?= 20s
WORKERS ?= 2
.PHONY: fuzz
fuzz:
	@GO=$(GO) .ci/fuzz $(EACH) $(WORKERS)
