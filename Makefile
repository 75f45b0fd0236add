# make test is the one command that says whether a change is good.

GO ?= go

# Programs that tests and linters need, as command:debian-package.
TOOLS = hledger:hledger promtool:prometheus prometheus:prometheus gcc:gcc chromium:chromium firefox-esr:firefox-esr \
	certutil:libnss3-tools haproxy:haproxy mcopy:mtools taskset:util-linux dpkg-deb:dpkg systemd-sysusers:systemd \
	aqbanking-cli:aqbanking-tools curl:curl
export PATH := $(PATH):$(CURDIR)/bin/tools

.PHONY: build test lint lint-go lint-js tools demo clean

build:
	$(GO) build -trimpath -o bin/ ./cmd/...

# make test PACKAGES=./internal/web tests only those. See docs/testing.md.
test: tools lint
	$(GO) run ./internal/lab/suite $(PACKAGES)

lint: lint-go lint-js

lint-go:
	@unformatted=$$(gofmt -l */); test -z "$$unformatted" || { echo "run gofmt -w on:"; echo "$$unformatted"; exit 1; }
	$(GO) vet ./...
	$(GO) tool staticcheck ./...

JS_TOOLS = .ci/js/node_modules/.package-lock.json

lint-js: $(JS_TOOLS)
	.ci/js/lint

$(JS_TOOLS): .ci/js/package-lock.json
	@.ci/install-tools npm:npm
	cd .ci/js && npm ci --ignore-scripts --prefer-offline --no-audit --no-fund

tools: $(JS_TOOLS)
	@.ci/install-tools $(TOOLS)

demo:
	$(GO) run ./cmd/islandline demo

clean:
	rm -rf bin dist

# make release builds HEAD for every system into dist/, from a fresh clone. See docs/install.md.
SYSTEMS ?= linux/amd64 linux/arm64 windows/amd64 darwin/amd64 darwin/arm64 exporters/amd64 exporters/arm64
.PHONY: release
release:
	@git diff --quiet HEAD || { echo "commit first: a release is built from HEAD"; exit 1; }
	@.ci/install-tools dpkg-deb:dpkg $(if $(filter linux/amd64,$(SYSTEMS)),x86_64-linux-gnu-gcc:crossbuild-essential-amd64) \
		$(if $(filter linux/arm64,$(SYSTEMS)),aarch64-linux-gnu-gcc:crossbuild-essential-arm64)
	clone=$$(mktemp -d) && trap 'rm -rf "$$clone"' EXIT && git clone --quiet --no-tags . "$$clone" && GO=$(GO) "$$clone/deploy/build" dist $(SYSTEMS)

# make soak FOR=8h simulates fresh seeds on every core for that long. Then a region
# with valid keys attacks running nodes over their links, and thieves of every kind of
# key attack ledgers, each for ATTACK. Last come the long searches over losses and payrolls, and the console at the largest island's size.
FOR ?= 10m
ATTACK ?= 5m
.PHONY: soak
soak:
	$(GO) run ./cmd/sim --for $(FOR)
	$(GO) test ./internal/courier -count=1 -timeout 0 -run SignsAnything -attack-for $(ATTACK) -attack-seed $$(date +%s)
	$(GO) test ./internal/lab/adversary -v -count=1 -timeout 0 -run Soak -for $(ATTACK)
	GO=$(GO) internal/lab/losses/soak -moves 5 -seeds 5000 -first $$(date +%s)00000
	$(GO) test ./internal/lab/payrolls -v -count=1 -timeout 0 -run Search -seeds 10000 -first $$(date +%s)00000
	for job in ALostPhoneIsFrozen EveryMemberIsPaid ALargePayroll TheDailyJobs; do \
		$(GO) test ./internal/web -v -count=1 -timeout 0 -run $$job -members 300000 || exit; done

# make mutants plants each bug in internal/lab/mutants/testdata, and demands that tests fail.
# Each hunt uses several cores, so only a few run at once.
.PHONY: mutants
mutants:
	$(GO) test ./internal/lab/mutants -v -count=1 -timeout 2h -parallel $$(( ($$(nproc) + 3) / 4 )) -all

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

# make cost says what five real nodes spend on one payment and on one certificate.
# make cost OF=Payment/phone RUNS=3 picks and repeats.
OF ?= Payment|Certificate
.PHONY: cost
cost:
	$(GO) test ./internal/lab/drill -run '^$$' -bench '$(OF)' -benchtime 1x -count $(or $(RUNS),1) $(if $(FLAGS),-args $(FLAGS))

# make fuzz EACH=10m WORKERS=8 runs every fuzzer for that long. make test replays their kept corpora.
EACH ?= 20s
WORKERS ?= 2
.PHONY: fuzz
fuzz:
	@GO=$(GO) .ci/fuzz $(EACH) $(WORKERS)
